package io.tenure.cluster;

import com.google.protobuf.ByteString;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.MapChange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * The difference between two versions of the map. It is taken between their encodings, so it holds
 * for whatever fields the map has or comes to have. It takes no notice of where fields end, so a
 * host that joins a large crew costs about its name, and not the whole group.
 */
public final class MapChanges {
  /** About twice what it takes to refer to a stretch of the old encoding. */
  private static final int BLOCK_BYTES = 16;

  private MapChanges() {}

  public static MapChange between(ByteString before, ClusterMap next) {
    byte[] old = before.toByteArray();
    Map<ByteBuffer, Integer> offsets = new HashMap<>();
    for (int offset = 0; offset + BLOCK_BYTES <= old.length; offset += BLOCK_BYTES) {
      offsets.putIfAbsent(ByteBuffer.wrap(old, offset, BLOCK_BYTES), offset);
    }
    byte[] after = next.toByteArray();
    MapChange.Builder change =
        MapChange.newBuilder().setVersion(next.getVersion()).setChecksum(checksum(after));
    int covered = 0;
    int start = 0;
    while (start + BLOCK_BYTES <= after.length) {
      Integer found = offsets.get(ByteBuffer.wrap(after, start, BLOCK_BYTES));
      if (found == null) {
        start++;
        continue;
      }
      int offset = found;
      while (start > covered && offset > 0 && after[start - 1] == old[offset - 1]) {
        start--;
        offset--;
      }
      int mismatch = Arrays.mismatch(old, offset, old.length, after, start, after.length);
      int length = mismatch < 0 ? after.length - start : mismatch;
      change
          .addPiecesBuilder()
          .setAdded(ByteString.copyFrom(after, covered, start - covered))
          .setKeptOffset(offset)
          .setKeptLength(length);
      start += length;
      covered = start;
    }
    change.addPiecesBuilder().setAdded(ByteString.copyFrom(after, covered, after.length - covered));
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
    byte[] after = ByteString.copyFrom(parts).toByteArray();
    return checksum(after) == change.getChecksum()
        ? Optional.of(ByteString.copyFrom(after))
        : Optional.empty();
  }

  private static int checksum(byte[] bytes) {
    var crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
