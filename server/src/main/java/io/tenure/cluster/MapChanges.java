package io.tenure.cluster;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.MapChange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * The difference between two versions of the map. It is taken between their encodings, a node or a
 * group at a time, so it holds for whatever fields the map has or comes to have.
 */
public final class MapChanges {
  private MapChanges() {}

  public static MapChange between(ByteString before, ClusterMap next) {
    Map<ByteString, Integer> offsets = new HashMap<>();
    int offset = 0;
    for (ByteString field : fieldsOf(before)) {
      offsets.put(field, offset);
      offset += field.size();
    }
    ByteString after = next.toByteString();
    MapChange.Builder change =
        MapChange.newBuilder().setVersion(next.getVersion()).setChecksum(checksum(after));
    MapChange.Piece.Builder piece = change.addPiecesBuilder();
    for (ByteString field : fieldsOf(after)) {
      Integer found = offsets.get(field);
      boolean followsOn = found != null && found == piece.getKeptOffset() + piece.getKeptLength();
      if (piece.getKeptLength() > 0 && !followsOn) {
        piece = change.addPiecesBuilder();
      }
      if (found == null) {
        piece.setAdded(piece.getAdded().concat(field));
      } else if (piece.getKeptLength() == 0) {
        piece.setKeptOffset(found).setKeptLength(field.size());
      } else {
        piece.setKeptLength(piece.getKeptLength() + field.size());
      }
    }
    return change.build();
  }

  /** Empty if the result is not the map that the change was made for. */
  public static Optional<ByteString> apply(ByteString before, MapChange change) {
    List<ByteString> parts = new ArrayList<>();
    for (MapChange.Piece piece : change.getPiecesList()) {
      int start = piece.getKeptOffset();
      int length = piece.getKeptLength();
      if (start < 0 || length < 0 || length > before.size() - start) {
        return Optional.empty();
      }
      parts.add(piece.getAdded());
      parts.add(before.substring(start, start + length));
    }
    // Copied, or each version would hold on to pieces of all that came before.
    ByteString after = ByteString.copyFrom(ByteString.copyFrom(parts).toByteArray());
    return checksum(after) == change.getChecksum() ? Optional.of(after) : Optional.empty();
  }

  private static List<ByteString> fieldsOf(ByteString message) {
    List<ByteString> fields = new ArrayList<>();
    CodedInputStream in = message.newCodedInput();
    try {
      while (!in.isAtEnd()) {
        int start = in.getTotalBytesRead();
        in.skipField(in.readTag());
        fields.add(message.substring(start, in.getTotalBytesRead()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return fields;
  }

  private static int checksum(ByteString bytes) {
    var crc = new CRC32C();
    crc.update(bytes.asReadOnlyByteBuffer());
    return (int) crc.getValue();
  }
}
