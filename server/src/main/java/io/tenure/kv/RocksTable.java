package io.tenure.kv;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.BiPredicate;
import org.rocksdb.Checkpoint;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A table in RocksDB, with no write-ahead log of its own. After a crash it is as it was at some
 * earlier commit, and says which, so that the group's log can supply the rest.
 *
 * <p>Every method may throw {@link DiskException}.
 */
public final class RocksTable implements Table, AutoCloseable {
  static final byte[] FORMAT_KEY = {0, 'f'};
  private static final byte[] APPLIED_KEY = {0, 'i'};
  private static final byte[] FIRST_UNRESERVED_KEY = {1};
  private static final long FORMAT = 1;

  private final RocksDB db;
  private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
  private final WriteBatch staged = new WriteBatch();
  private long appliedIndex;
  private boolean closed;

  private RocksTable(RocksDB db) {
    this.db = db;
  }

  /** Opens the table in this folder, or a new one if there is none. */
  public static RocksTable open(Rocks rocks, Path folder) {
    RocksTable table = new RocksTable(rocks.openTable(folder));
    try {
      table.load(folder);
      return table;
    } catch (DiskException e) {
      table.close();
      throw e;
    }
  }

  /** Checks every block of a checkpoint against its checksum, and returns its applied index. */
  public static long verify(Rocks rocks, Path checkpoint) {
    try (RocksDB db = rocks.openTableToRead(checkpoint)) {
      db.verifyChecksum();
      return number(db.get(APPLIED_KEY));
    } catch (RocksDBException e) {
      throw DiskException.of(e);
    }
  }

  @Override
  public byte[] get(byte[] key) {
    requireOpen();
    try {
      return db.get(key);
    } catch (RocksDBException e) {
      throw DiskException.of(e);
    }
  }

  @Override
  public void scan(byte[] from, byte[] to, boolean downwards, BiPredicate<byte[], byte[]> visitor) {
    requireOpen();
    if (isEmpty(from, to)) {
      return;
    }
    try (Slice lower = new Slice(unreserved(from));
        Slice upper = new Slice(to);
        ReadOptions options = new ReadOptions();
        RocksIterator cursor =
            db.newIterator(options.setIterateLowerBound(lower).setIterateUpperBound(upper))) {
      Runnable start = downwards ? cursor::seekToLast : cursor::seekToFirst;
      Runnable step = downwards ? cursor::prev : cursor::next;
      start.run();
      while (cursor.isValid() && visitor.test(cursor.key(), cursor.value())) {
        step.run();
      }
      cursor.status();
    } catch (RocksDBException e) {
      throw DiskException.of(e);
    }
  }

  @Override
  public void put(byte[] key, byte[] value) {
    requireUnreserved(key);
    change(() -> staged.put(key, value));
  }

  @Override
  public void delete(byte[] key) {
    requireUnreserved(key);
    change(() -> staged.delete(key));
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    if (!isEmpty(from, to)) {
      change(() -> staged.deleteRange(unreserved(from), to));
    }
  }

  @Override
  public void commit(long index) {
    change(
        () -> {
          staged.put(APPLIED_KEY, bytes(index));
          db.write(unlogged, staged);
          staged.clear();
        });
    appliedIndex = index;
  }

  @Override
  public long appliedIndex() {
    return appliedIndex;
  }

  /**
   * Makes a durable copy, mostly of hard links, in a folder that does not exist yet. It holds at
   * least every commit made before the call. Any thread may call this while another uses the table.
   */
  public synchronized void checkpoint(Path folder) {
    requireOpen();
    try (Checkpoint checkpoint = Checkpoint.create(db)) {
      checkpoint.createCheckpoint(folder.toString());
    } catch (RocksDBException e) {
      throw DiskException.of(e);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    db.close();
    staged.close();
    unlogged.close();
  }

  private void load(Path folder) {
    long format = number(get(FORMAT_KEY));
    if (format == 0) {
      change(() -> db.put(unlogged, FORMAT_KEY, bytes(FORMAT)));
    } else if (format != FORMAT) {
      throw DiskException.unknownFormat(folder.toString(), format, FORMAT);
    }
    appliedIndex = number(get(APPLIED_KEY));
  }

  private interface Change {
    void make() throws RocksDBException;
  }

  private void change(Change change) {
    requireOpen();
    try {
      change.make();
    } catch (RocksDBException e) {
      throw DiskException.of(e);
    }
  }

  /** RocksDB would crash the process instead. */
  private void requireOpen() {
    if (closed) {
      throw new IllegalStateException("the table is closed");
    }
  }

  private static void requireUnreserved(byte[] key) {
    if (key.length == 0 || key[0] == 0) {
      throw new IllegalArgumentException("keys that start with a zero byte are reserved");
    }
  }

  private static boolean isEmpty(byte[] from, byte[] to) {
    return Arrays.compareUnsigned(unreserved(from), to) >= 0;
  }

  private static byte[] unreserved(byte[] key) {
    return key.length == 0 || key[0] == 0 ? FIRST_UNRESERVED_KEY : key;
  }

  private static byte[] bytes(long number) {
    return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
  }

  private static long number(byte[] bytes) {
    return bytes == null ? 0 : ByteBuffer.wrap(bytes).getLong();
  }
}
