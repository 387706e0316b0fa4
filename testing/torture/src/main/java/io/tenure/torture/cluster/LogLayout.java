package io.tenure.torture.cluster;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;

/**
 * Finds the records in a file of a Raft log, since damage to its padding or its former contents
 * would test nothing. Torture uses none of the server's code, so it reads their headers itself.
 */
final class LogLayout {
  private static final byte MARKER = (byte) 0xA5;
  private static final int LENGTH_OFFSET = 2;
  private static final int GENERATION_OFFSET = 6;
  private static final int OVERHEAD_BYTES = 34;
  private static final int BLOCK_BYTES = 4096;

  private LogLayout() {}

  /** The offset of each byte of its records. A file in an earlier release's form has no others. */
  static int[] recordOffsets(Path path) throws IOException {
    ByteBuffer file = ByteBuffer.wrap(Files.readAllBytes(path)).order(ByteOrder.LITTLE_ENDIAN);
    if (file.limit() < OVERHEAD_BYTES || file.get(0) != MARKER) {
      return IntStream.range(0, file.limit()).toArray();
    }
    IntStream.Builder offsets = IntStream.builder();
    int at = 0;
    while (at + OVERHEAD_BYTES <= file.limit()
        && file.getLong(at + GENERATION_OFFSET) == file.getLong(GENERATION_OFFSET)) {
      long claimedEnd =
          at + OVERHEAD_BYTES + Integer.toUnsignedLong(file.getInt(at + LENGTH_OFFSET));
      int end = (int) Math.min(claimedEnd, file.limit());
      IntStream.range(at, end).forEach(offsets);
      boolean isPadded = end < file.limit() && file.get(end) == 0;
      at = isPadded ? Math.ceilDiv(end, BLOCK_BYTES) * BLOCK_BYTES : end;
    }
    return offsets.build().toArray();
  }
}
