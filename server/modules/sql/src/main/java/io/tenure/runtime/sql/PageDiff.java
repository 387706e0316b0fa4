package io.tenure.runtime.sql;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;

/**
 * The difference between two versions of a page. This is a stored format. Each number takes two
 * bytes, high byte first.
 *
 * <pre>
 * offset length bytes        writes the bytes at the offset
 * 8000+offset length source  moves so many bytes from the source to the offset
 * </pre>
 *
 * <p>A new cell of a B-tree shifts the page's sorted array of pointers, by hundreds of bytes in an
 * index. A move says that in six. Whatever it gets wrong is put right by the writes that follow.
 */
final class PageDiff {
  static final int PAGE_BYTES = 4096;

  /** The most that a difference takes: a move, and one write of the whole page. */
  static final int MOST_BYTES = PAGE_BYTES + 5 * Short.BYTES;

  private static final int MOVE = 0x8000;

  /** So many equal bytes cost more than the header of another write. */
  private static final int LEAST_GAP = 5;

  private static final int LEAST_MOVE = 8;
  private static final int LEAF_FLAG = 0x08;
  private static final int CELL_COUNT_OFFSET = 3;
  private static final int LEAF_HEADER_BYTES = 8;
  private static final int INTERIOR_HEADER_BYTES = 12;

  private final byte[] buffer = new byte[MOST_BYTES];

  /** Empty if the two are equal. This spoils the old page. */
  ByteString between(byte[] old, byte[] page) {
    ByteBuffer out = ByteBuffer.wrap(buffer);
    movePointers(old, page, out);
    int at = 0;
    for (int equal; (equal = Arrays.mismatch(old, at, PAGE_BYTES, page, at, PAGE_BYTES)) >= 0; ) {
      int start = at + equal;
      at = start + 1;
      for (int i = at; i < PAGE_BYTES && i - at < LEAST_GAP; i++) {
        at = old[i] != page[i] ? i + 1 : at;
      }
      out.putChar((char) start).putChar((char) (at - start)).put(page, start, at - start);
    }
    return ByteString.copyFrom(buffer, 0, out.position());
  }

  /** It throws if the difference is cut short, and so takes nothing from beyond its end. */
  static void apply(byte[] difference, int start, int end, byte[] page) {
    for (int at = start; at < end; ) {
      int offset = numberAt(difference, at);
      int length = numberAt(difference, at + Short.BYTES);
      at += 2 * Short.BYTES;
      Objects.checkFromIndexSize(at, offset >= MOVE ? Short.BYTES : length, end);
      if (offset >= MOVE) {
        System.arraycopy(page, numberAt(difference, at), page, offset - MOVE, length);
        at += Short.BYTES;
      } else {
        System.arraycopy(difference, at, page, offset, length);
        at += length;
      }
    }
  }

  private static void movePointers(byte[] old, byte[] page, ByteBuffer out) {
    int start = (page[0] & LEAF_FLAG) != 0 ? LEAF_HEADER_BYTES : INTERIOR_HEADER_BYTES;
    int oldEnd = start + Short.BYTES * numberAt(old, CELL_COUNT_OFFSET);
    int end = start + Short.BYTES * numberAt(page, CELL_COUNT_OFFSET);
    if (end == oldEnd || Math.max(end, oldEnd) > PAGE_BYTES) {
      return;
    }
    int length = 0;
    while (length < Math.min(end, oldEnd) - start
        && old[oldEnd - length - 1] == page[end - length - 1]) {
      length++;
    }
    if (length >= LEAST_MOVE) {
      System.arraycopy(old, oldEnd - length, old, end - length, length);
      out.putChar((char) (MOVE + end - length))
          .putChar((char) length)
          .putChar((char) (oldEnd - length));
    }
  }

  private static int numberAt(byte[] bytes, int offset) {
    return (bytes[offset] & 0xff) << Byte.SIZE | (bytes[offset + 1] & 0xff);
  }
}
