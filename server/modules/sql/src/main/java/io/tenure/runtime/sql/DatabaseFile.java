package io.tenure.runtime.sql;

import static io.tenure.runtime.sql.PageDiff.PAGE_BYTES;

import io.tenure.runtime.Violation;
import io.tenure.runtime.scheduling.DeepThread;
import java.nio.ByteBuffer;

/**
 * The file that a connection believes it has open. Behind it is the {@link Database} of whichever
 * turn has the connection now.
 *
 * <p>Before each transaction, SQLite compares 16 bytes of the file's header, which begin with a
 * change counter, with those that it last saw. If they differ it takes the file for changed by
 * another process, and forgets its pages. Here that counter belongs to the connection, and rises
 * whenever the contents behind the file are not those that it last had. It is stored as 0, so the
 * first page does not change with every commit.
 */
final class DatabaseFile implements Vfs.File {
  private static final int COUNTER_OFFSET = 24;
  private static final int COMPARED_BYTES = 16;
  private static final int SCHEMA_COOKIE_OFFSET = 40;
  private static final int COUNTER_COPY_OFFSET = 92;
  private static final int HEADER_BYTES = 100;

  /** The header as SQLite last read or wrote it, but with the present counter. */
  private final byte[] headerBytes = new byte[HEADER_BYTES];

  private final ByteBuffer header = ByteBuffer.wrap(headerBytes);

  /** Null while the connection is idle. */
  private Database database;

  private long lastStamp = Database.NO_STAMP;
  private boolean isWritable;
  private boolean hasSchemaChanged;

  void attach(Database next) {
    if (!hasPagesOf(next)) {
      forgetPages();
    }
    database = next;
    hasSchemaChanged = false;
  }

  void detach() {
    lastStamp = database.stamp();
    if (database.hasErasedOverflow()) {
      forgetPages();
    }
    database = null;
  }

  private void forgetPages() {
    header.putInt(COUNTER_OFFSET, header.getInt(COUNTER_OFFSET) + 1);
  }

  boolean hasPagesOf(Database other) {
    return lastStamp != Database.NO_STAMP && lastStamp == other.stamp();
  }

  void setWritable(boolean isWritable) {
    this.isWritable = isWritable;
  }

  /** This speaks of what has been written since the database was attached. */
  boolean hasSchemaChanged() {
    return hasSchemaChanged;
  }

  @Override
  public int read(long address, int length, long offset) {
    if (offset >= size()) {
      Native.setBytes(address, new byte[length], 0, length);
      return Sqlite.IOERR_SHORT_READ;
    } else if (offset == COUNTER_OFFSET && length == COMPARED_BYTES) {
      Native.setBytes(address, headerBytes, COUNTER_OFFSET, length);
      return Sqlite.OK;
    }
    byte[] page = DeepThread.callOnOwner(() -> database.read(pageAt(offset)));
    Native.setBytes(address, page, (int) (offset % PAGE_BYTES), length);
    if (offset == 0) {
      int counter = header.getInt(COUNTER_OFFSET);
      setCounter(header.put(0, page, 0, HEADER_BYTES), counter);
      Native.setBytes(address, headerBytes, 0, Math.min(length, HEADER_BYTES));
    }
    return Sqlite.OK;
  }

  @Override
  public int write(long address, int length, long offset) {
    if (!isWritable || length != PAGE_BYTES || offset % PAGE_BYTES != 0) {
      throw new Violation("SQLite tried to write outside the turn's transaction");
    }
    byte[] page = Native.getBytes(address, length);
    if (offset == 0) {
      ByteBuffer first = ByteBuffer.wrap(page);
      hasSchemaChanged |= first.getInt(SCHEMA_COOKIE_OFFSET) != header.getInt(SCHEMA_COOKIE_OFFSET);
      header.put(0, page, 0, HEADER_BYTES);
      setCounter(first, 0);
    }
    DeepThread.runOnOwner(() -> database.write(pageAt(offset), page));
    return Sqlite.OK;
  }

  @Override
  public int truncate(long size) {
    database.truncate(Math.toIntExact(size / PAGE_BYTES));
    return Sqlite.OK;
  }

  @Override
  public long size() {
    return (long) database.pages() * PAGE_BYTES;
  }

  private static int pageAt(long offset) {
    return Math.toIntExact(offset / PAGE_BYTES + 1);
  }

  private static void setCounter(ByteBuffer page, int counter) {
    page.putInt(COUNTER_OFFSET, counter).putInt(COUNTER_COPY_OFFSET, counter);
  }
}
