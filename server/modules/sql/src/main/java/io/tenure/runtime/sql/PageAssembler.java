package io.tenure.runtime.sql;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Arrays;

/** Puts the pages of a SQLite file together from an object's rows. Pages without rows are zero. */
final class PageAssembler {
  @FunctionalInterface
  interface Sink {
    /** The array is used again. */
    void writeAt(long position, byte[] page) throws IOException;
  }

  private final Sink sink;
  private final byte[] content = new byte[PageDiff.PAGE_BYTES];
  private Schema schema = Schema.NONE;
  private int pages;
  private boolean needsSweep;

  /** The page whose rows are being added, or 0. */
  private int page;

  PageAssembler(Sink sink) {
    this.sink = sink;
  }

  /** The rows must come in the order of their keys. */
  void add(ByteString key, ByteString value) throws IOException {
    if (key.equals(SqlKeys.HEAD)) {
      pages = value.asReadOnlyByteBuffer().slice().getInt(Long.BYTES);
      needsSweep |= DeletedWords.needSweepBy(value);
      return;
    } else if (key.equals(SqlKeys.SCHEMA)) {
      schema = Schema.decode(value);
      return;
    }
    int itsPage = key.asReadOnlyByteBuffer().slice().getInt(1);
    // The rows of PagesToSweep lie in the place of page 0.
    needsSweep |= itsPage == 0;
    if (itsPage != page) {
      endPage();
      page = itsPage;
    }
    if (page > 0) {
      byte[] row = value.toByteArray();
      PageRows.apply(row, 0, row.length, SqlKeys.isStaged(key), schema, content);
    }
  }

  /** To be called once after the last row. */
  void endPage() throws IOException {
    if (page > 0 && page <= pages) {
      sink.writeAt((page - 1L) * PageDiff.PAGE_BYTES, content);
    }
    Arrays.fill(content, (byte) 0);
  }

  boolean needsSweep() {
    return needsSweep;
  }

  long fileBytes() {
    return (long) pages * PageDiff.PAGE_BYTES;
  }

  Schema schema() {
    return schema;
  }
}
