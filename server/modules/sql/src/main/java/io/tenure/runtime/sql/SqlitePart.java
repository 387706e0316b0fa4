package io.tenure.runtime.sql;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;

/** One part of a {@link SqliteFile}, in memory. The parts, one after another, are that file. */
public final class SqlitePart {
  /** The rows that every part needs lie between these keys. */
  public static final ByteString HEAD_FROM = SqlKeys.HEAD;

  public static final ByteString HEAD_TO = SqlKeys.SCHEMA.concat(ByteString.copyFrom(new byte[1]));

  private static final int PAGES = 4096;
  private static final int BYTES = PAGES * PageDiff.PAGE_BYTES;

  private final int partsBefore;
  private final PageAssembler assembler = new PageAssembler(this::writeAt);
  private byte[] bytes;

  /**
   * @param number from 1 to 99,999
   */
  public SqlitePart(int number) {
    partsBefore = number - 1;
  }

  /** Its own rows lie between this key and {@link #to}. */
  public ByteString from() {
    return SqlKeys.row(partsBefore * PAGES + 1, 0);
  }

  public ByteString to() {
    return SqlKeys.row((partsBefore + 1) * PAGES + 1, 0);
  }

  /** Takes the rows of both ranges, in the order of their keys. */
  public void add(ByteString key, ByteString value) {
    try {
      assembler.add(key, value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** How many the file has. It is 0 if there is no database. */
  public int parts() {
    return (int) Math.ceilDiv(assembler.fileBytes(), BYTES);
  }

  public ByteString finish() {
    try {
      assembler.endPage();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return UnsafeByteOperations.unsafeWrap(bytes());
  }

  private void writeAt(long position, byte[] page) {
    System.arraycopy(page, 0, bytes(), (int) (position % BYTES), page.length);
  }

  private byte[] bytes() {
    if (bytes == null) {
      bytes = new byte[Math.clamp(assembler.fileBytes() - (long) partsBefore * BYTES, 0, BYTES)];
    }
    return bytes;
  }
}
