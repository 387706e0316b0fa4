package io.tenure.backup;

import com.google.protobuf.ByteString;
import io.tenure.wire.Entry;
import io.tenure.wire.RestorePiece;
import io.tenure.wire.RestorePieces;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Cuts an object's rows into pieces. All but the last wait in temporary files. */
public final class PieceFiles implements AutoCloseable {
  private final Scratch scratch;
  private final List<Path> files = new ArrayList<>();
  private final RestorePiece.Builder open = RestorePiece.newBuilder();
  private int openBytes;

  /** Null until there is a piece. */
  private RestorePiece last;

  public PieceFiles(Scratch scratch) {
    this.scratch = scratch;
  }

  public void add(Entry row) throws IOException {
    int bytes = row.getSerializedSize();
    if (open.getRowsCount() == RestorePieces.ROWS || openBytes + bytes > RestorePieces.BYTES) {
      endPiece();
    }
    if (row.getValue().size() > RestorePieces.BYTES) {
      addInParts(row);
    } else {
      open.addRows(row);
      openBytes += bytes;
    }
  }

  private void addInParts(Entry row) throws IOException {
    ByteString value = row.getValue();
    int partBytes = Math.ceilDiv(value.size(), Math.ceilDiv(value.size(), RestorePieces.BYTES));
    for (int from = 0; from < value.size(); from += partBytes) {
      ByteString part = value.substring(from, Math.min(from + partBytes, value.size()));
      open.setEndsWithinValue(from + partBytes < value.size());
      open.setContinuesValue(from > 0).addRows(row.toBuilder().setValue(part));
      endPiece();
    }
  }

  /** Returns the number of pieces. A state without rows has one, which is empty. */
  public int finish() throws IOException {
    endPiece();
    return files.size() + 1;
  }

  private void endPiece() throws IOException {
    if (open.getRowsCount() > 0) {
      if (last != null) {
        files.add(Files.write(scratch.newPath(), last.toByteArray()));
      }
      last = open.build();
      open.clear();
      openBytes = 0;
    }
  }

  /** Visits the rows as they were added. */
  public void forEachRow(BackedUpObject.Visitor visitor) throws BackupException, IOException {
    ByteString begun = ByteString.EMPTY;
    for (int index = 0, count = finish(); index < count; index++) {
      RestorePiece piece = read(index);
      for (Entry row : piece.getRowsList()) {
        begun = begun.concat(row.getValue());
        if (!piece.getEndsWithinValue()) {
          visitor.visit(row.toBuilder().setValue(begun).build());
          begun = ByteString.EMPTY;
        }
      }
    }
  }

  /** Any thread may call this. */
  public RestorePiece read(int index) throws IOException {
    if (index < files.size()) {
      return RestorePiece.parseFrom(Files.readAllBytes(files.get(index)));
    }
    return last != null ? last : RestorePiece.getDefaultInstance();
  }

  @Override
  public void close() throws IOException {
    for (Path file : files) {
      Files.delete(file);
    }
  }
}
