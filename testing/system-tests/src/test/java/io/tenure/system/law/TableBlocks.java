package io.tenure.system.law;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Decompresses the LZ4 blocks of a RocksDB file. RocksDB's own reader hides the rows that are
 * replaced or deleted, which are just those to be found. So this goes by no index: it takes every
 * place at which a length is followed by exactly so much compressed data and then by LZ4's type.
 */
final class TableBlocks {
  private static final int LZ4_TYPE = 4;
  private static final int TRAILER_BYTES = 5;
  private static final int LONGEST_BYTES = 1 << 21;
  private static final int LEAST_MATCH = 4;

  private final byte[] file;
  private int at;

  private TableBlocks(byte[] file) {
    this.file = file;
  }

  static List<byte[]> of(byte[] file) {
    List<byte[]> blocks = new ArrayList<>();
    var reader = new TableBlocks(file);
    byte[] scratch = new byte[LONGEST_BYTES];
    for (int start = 0; start < file.length; ) {
      reader.at = start;
      int length = reader.decompressInto(scratch);
      if (length > 0) {
        blocks.add(Arrays.copyOf(scratch, length));
      }
      start = length > 0 ? reader.at + TRAILER_BYTES - 1 : start + 1;
    }
    return blocks;
  }

  /** Returns 0 if no block begins here. */
  private int decompressInto(byte[] plain) {
    int length = 0;
    for (int shift = 0, next = 0x80; next >= 0x80 && shift < 21; shift += 7) {
      next = next();
      length |= (next & 0x7f) << shift;
    }
    for (int done = 0; at < file.length; ) {
      int token = next();
      int literals = extended(token >> 4);
      if (literals > length - done || literals > file.length - at) {
        return 0;
      }
      System.arraycopy(file, at, plain, done, literals);
      at += literals;
      done += literals;
      if (done == length) {
        return done > literals && next() == LZ4_TYPE ? length : 0;
      }
      int distance = next() | (next() << 8);
      int match = extended(token & 15) + LEAST_MATCH;
      if (distance == 0 || distance > done || match > length - done) {
        return 0;
      }
      for (int end = done + match; done < end; done++) {
        plain[done] = plain[done - distance];
      }
    }
    return 0;
  }

  private int extended(int count) {
    int sum = count;
    for (int more = count == 15 ? 255 : 0; more == 255; sum += more) {
      more = next();
    }
    return sum;
  }

  private int next() {
    return at < file.length ? Byte.toUnsignedInt(file[at++]) : 0;
  }
}
