package io.tenure.backup;

import com.google.protobuf.ByteString;
import io.tenure.wire.Entry;
import io.tenure.wire.RestorePiece;
import io.tenure.wire.RestorePieces;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Cuts an object's rows into pieces, and keeps those in a temporary folder. */
final class PieceFiles implements AutoCloseable {
  private final Path folder = Files.createTempDirectory("tenure-restore-");
  private final RestorePiece.Builder open = RestorePiece.newBuilder();
  private int openBytes;
  private int count;

  PieceFiles() throws IOException {}

  /** A file for another use, which is deleted with the pieces. */
  Path scratch() {
    return folder.resolve("scratch");
  }

  void add(Entry row) throws IOException {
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
      open.setContinuesValue(from > 0).addRows(row.toBuilder().setValue(part));
      endPiece();
    }
  }

  /** Returns the number of pieces. */
  int finish() throws IOException {
    endPiece();
    return count;
  }

  private void endPiece() throws IOException {
    if (open.getRowsCount() > 0) {
      Files.write(fileOf(count++), open.build().toByteArray());
      open.clear();
      openBytes = 0;
    }
  }

  /** Any thread may call this. */
  RestorePiece read(int index) throws IOException {
    return RestorePiece.parseFrom(Files.readAllBytes(fileOf(index)));
  }

  private Path fileOf(int index) {
    return folder.resolve("piece-" + index);
  }

  @Override
  public void close() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        Files.delete(file);
      }
    }
    Files.delete(folder);
  }
}
