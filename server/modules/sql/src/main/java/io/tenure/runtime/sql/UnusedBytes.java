package io.tenure.runtime.sql;

import static io.tenure.runtime.sql.PageDiff.PAGE_BYTES;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * Finds the parts of a committed database's pages that SQLite's file format gives no meaning. They
 * hold whatever was there before, such as deleted rows, and copies of rows that have moved.
 *
 * <p>A page of a B-tree has its kind in its first byte. An overflow page, which holds the rest of a
 * long row, begins with a page's number, whose first byte is below every kind in a database of
 * under 128 GiB.
 */
final class UnusedBytes {
  private static final int MOST_PAGES_TO_TELL_KINDS = 1 << 25;
  static final int FILE_HEADER_BYTES = 100;
  private static final int RESERVED_BYTES_OFFSET = 20;

  private static final int INTERIOR_OF_INDEX = 2;
  private static final int INTERIOR_OF_TABLE = 5;
  private static final int LEAF_OF_INDEX = 10;
  private static final int LEAF_OF_TABLE = 13;

  private static final int FIRST_FREE_BLOCK_OFFSET = 1;
  private static final int CELL_COUNT_OFFSET = 3;
  private static final int FIRST_CELL_OFFSET = 5;
  private static final int LEAF_HEADER_BYTES = 8;
  private static final int INTERIOR_HEADER_BYTES = 12;
  private static final int FREE_BLOCK_HEADER_BYTES = 4;
  private static final int MOST_VARINT_BYTES = 9;

  /** The bytes of a page from one offset up to, but not including, another. */
  record Span(int from, int to) {}

  private final IntFunction<byte[]> pages;
  private final FreePages free;
  private final boolean canTellKinds;
  private final int usableBytes;

  /** Where the row ends, for each page that is the last of a row's overflow pages. */
  private final Map<Integer, Integer> overflowEnds = new HashMap<>();

  private final BitSet withOverflowEnds = new BitSet(0);

  /**
   * @param pages gives null for those that are to be left unread
   */
  UnusedBytes(Database database, IntFunction<byte[]> pages, FreePages free) {
    this.pages = pages;
    this.free = free;
    this.canTellKinds = database.pages() < MOST_PAGES_TO_TELL_KINDS;
    this.usableBytes = PAGE_BYTES - Byte.toUnsignedInt(database.header()[RESERVED_BYTES_OFFSET]);
  }

  /** The last of a row's overflow pages needs {@link #findOverflowEndsOf} its cell's page first. */
  List<Span> of(int page) {
    ByteBuffer bytes = ByteBuffer.wrap(pages.apply(page));
    if (free.trunks().get(page)) {
      int leaves = bytes.getInt(Integer.BYTES);
      return List.of(new Span((2 + leaves) * Integer.BYTES, usableBytes));
    } else if (overflowEnds.containsKey(page)) {
      return List.of(new Span(overflowEnds.get(page), usableBytes));
    } else if (!canTellKinds || pointersOffset(page, bytes.array()) == 0) {
      return List.of();
    }
    int header = headerOffset(page);
    List<Span> spans = new ArrayList<>();
    spans.add(new Span(dataOffset(page, bytes.array()), bytes.getChar(header + FIRST_CELL_OFFSET)));
    int block = bytes.getChar(header + FIRST_FREE_BLOCK_OFFSET);
    for (; block != 0; block = bytes.getChar(block)) {
      int size = bytes.getChar(block + Short.BYTES);
      spans.add(new Span(block + FREE_BLOCK_HEADER_BYTES, block + size));
    }
    return spans;
  }

  /** Those overflow pages whose unused bytes have been found. */
  Set<Integer> overflowPages() {
    return overflowEnds.keySet();
  }

  /** The pages with a cell whose last overflow page has unused bytes, whether read or not. */
  BitSet pagesWithOverflowEnds() {
    return withOverflowEnds;
  }

  /** Where the page's header and its pointers to cells end, or 0 if it is not of a B-tree. */
  static int dataOffset(int page, byte[] content) {
    int pointers = pointersOffset(page, content);
    int cells = ByteBuffer.wrap(content).getChar(headerOffset(page) + CELL_COUNT_OFFSET);
    return pointers == 0 ? 0 : pointers + cells * Short.BYTES;
  }

  private static int headerOffset(int page) {
    return page == 1 ? FILE_HEADER_BYTES : 0;
  }

  private static int pointersOffset(int page, byte[] content) {
    int header = headerOffset(page);
    return switch (content[header]) {
      case LEAF_OF_INDEX, LEAF_OF_TABLE -> header + LEAF_HEADER_BYTES;
      case INTERIOR_OF_INDEX, INTERIOR_OF_TABLE -> header + INTERIOR_HEADER_BYTES;
      default -> 0;
    };
  }

  /** The formulas are those of the file format's section on the overflow of a cell's payload. */
  void findOverflowEndsOf(int page) {
    byte[] content = pages.apply(page);
    int kind = content[headerOffset(page)];
    if (!canTellKinds || kind == INTERIOR_OF_TABLE) {
      return;
    }
    int mostLocal = kind == LEAF_OF_TABLE ? usableBytes - 35 : (usableBytes - 12) * 64 / 255 - 23;
    int leastLocal = (usableBytes - 12) * 32 / 255 - 23;
    ByteBuffer bytes = ByteBuffer.wrap(content);
    int end = dataOffset(page, content);
    for (int pointer = pointersOffset(page, content); pointer < end; pointer += Short.BYTES) {
      bytes.position(bytes.getChar(pointer) + (kind == INTERIOR_OF_INDEX ? Integer.BYTES : 0));
      long payload = readVarint(bytes);
      // Otherwise the cell keeps just so much that any last overflow page is full.
      if (payload > mostLocal
          && leastLocal + (payload - leastLocal) % (usableBytes - Integer.BYTES) > mostLocal) {
        if (kind == LEAF_OF_TABLE) {
          var _ = readVarint(bytes);
        }
        withOverflowEnds.set(page);
        followOverflow(bytes.getInt(bytes.position() + leastLocal), payload - leastLocal);
      }
    }
  }

  private void followOverflow(int firstPage, long length) {
    long left = length;
    int page = firstPage;
    for (byte[] content;
        (content = pages.apply(page)) != null;
        left -= usableBytes - Integer.BYTES) {
      if (Integer.BYTES + left <= usableBytes) {
        overflowEnds.put(page, Integer.BYTES + (int) left);
        return;
      }
      page = ByteBuffer.wrap(content).getInt();
    }
  }

  private static long readVarint(ByteBuffer bytes) {
    long number = 0;
    for (int i = 1; i < MOST_VARINT_BYTES; i++) {
      byte next = bytes.get();
      number = number << 7 | (next & 0x7f);
      if (next >= 0) {
        return number;
      }
    }
    return number << Byte.SIZE | Byte.toUnsignedInt(bytes.get());
  }
}
