package io.tenure.runtime.sql;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The record in which FTS5 lists the segments of an index by their levels. SQLite's manual calls it
 * the structure record.
 */
final class IndexStructure {
  /** The row of the table {@code %_data} that holds it. */
  static final long ROW = 10;

  /** Follows the cookie if the table has the option {@code contentless_delete}. */
  private static final int SECOND_VERSION = 0xff000001;

  /** So high that the merging of small, new segments seldom comes up to it. */
  private static final int LEVEL_OF_PASS = 10;

  private final int cookie;
  private final boolean isSecondVersion;
  private final long writtenLeaves;

  /** The oldest comes first. Each begins with its id. */
  private final List<long[]> segments = new ArrayList<>();

  private boolean isMerging;

  IndexStructure(byte[] record) {
    ByteBuffer in = ByteBuffer.wrap(record);
    cookie = in.getInt();
    isSecondVersion = in.remaining() >= Integer.BYTES && in.slice().getInt() == SECOND_VERSION;
    in.position(in.position() + (isSecondVersion ? Integer.BYTES : 0));
    long levels = read(in);
    var _ = read(in);
    writtenLeaves = read(in);
    for (long level = 0; level < levels; level++) {
      isMerging |= read(in) > 0;
      long count = read(in);
      for (int i = 0; i < count; i++) {
        segments.add(i, LongStream.range(0, isSecondVersion ? 8 : 3).map(_ -> read(in)).toArray());
      }
    }
  }

  boolean isMerging() {
    return isMerging;
  }

  boolean isEmpty() {
    return segments.isEmpty();
  }

  /**
   * The same index with all segments on its last level, as the inputs of one merge. FTS5 drops
   * deleted words only in a merge that ends above all levels. Its own {@code optimize} does not see
   * to that: it passes over a lone segment, and over empty levels. Older versions also add levels
   * with each use, until they take the index for corrupt.
   */
  byte[] onOneLevel() {
    List<long[]> inputs = new ArrayList<>(segments);
    if (inputs.size() == 1) {
      // A segment without pages is what a merge leaves of an input that it has used up.
      long[] empty = inputs.getFirst().clone();
      empty[0] = empty[0] == 1 ? 2 : 1;
      empty[1] = 0;
      empty[2] = 0;
      // It must not own the other's pages of tombstones.
      for (int i = 5; i < empty.length; i++) {
        empty[i] = 0;
      }
      inputs.add(empty);
    }
    var out = new ByteArrayOutputStream();
    out.writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(cookie).array());
    if (isSecondVersion) {
      out.writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(SECOND_VERSION).array());
    }
    write(out, LEVEL_OF_PASS + 1, inputs.size(), writtenLeaves);
    write(out, new long[2 * LEVEL_OF_PASS]);
    write(out, 0, inputs.size());
    inputs.forEach(segment -> write(out, segment));
    return out.toByteArray();
  }

  /** SQLite's varints have their high bits first. None here needs the ninth byte. */
  private static long read(ByteBuffer in) {
    long number = 0;
    byte next;
    do {
      next = in.get();
      number = number << 7 | (next & 0x7f);
    } while (next < 0);
    return number;
  }

  private static void write(ByteArrayOutputStream out, long... numbers) {
    for (long number : numbers) {
      int highestBit = Long.SIZE - 1 - Long.numberOfLeadingZeros(number | 1);
      for (int shift = highestBit / 7 * 7; shift >= 0; shift -= 7) {
        out.write((int) (number >>> shift & 0x7f) | (shift > 0 ? 0x80 : 0));
      }
    }
  }
}
