package io.tenure.kv;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.rocksdb.RocksDBException;

/**
 * A table in RocksDB, with no write-ahead log of its own. When it is opened again it is as it was
 * at some earlier commit, and says which, so that the group's log can supply the rest.
 *
 * <p>Every method may throw {@link DiskException}.
 */
public final class RocksTable implements Table, AutoCloseable {
  static final byte[] FORMAT_KEY = {0, 'f'};
  static final byte[] APPLIED_KEY = {0, 'i'};
  static final byte[] FIRST_UNRESERVED_KEY = {1};
  private static final byte[] ALONE = {};
  private static final long FORMAT = 3;

  /**
   * What {@link #reclaim} reports.
   *
   * @param deletions a count that rises whenever rows have been deleted
   * @param freedBytes by how much it has shrunk the table's files since the table was opened
   * @param expiredBytes the size of the files of expired rows, which only checkpoints drop
   */
  public record Reclaimed(long deletions, long freedBytes, long expiredBytes) {}

  private final Database database;
  private final Merger merger;
  private final WriteBehind rows;
  private final Asides asides;
  private final Reclaimer reclaimer;
  private final Asides reclaiming;
  private final Asides flushing;
  private final Asides scrubbing;
  private final Lock scrubTurn;
  private final Path folder;
  private final ReplayBudget.Account unflushed;
  private final AtomicBoolean isReclaiming = new AtomicBoolean();
  private final List<Consumer<WriteBuffer>> staged = new ArrayList<>();
  private final RowPool pool = new RowPool();
  private final Set<Snapshot> openSnapshots = ConcurrentHashMap.newKeySet();

  /** Held throughout a checkpoint, which holds the table's own lock only for a moment. */
  private final Object checkpointing = new Object();

  private long appliedIndex;
  private volatile boolean closed;

  private RocksTable(Rocks rocks, Path folder) {
    this.database = rocks.openTable(folder);
    this.merger = new Merger(database, folder, rocks.merging, rocks.headroom);
    this.rows = new WriteBehind(database, merger, rocks.writers(), rocks.bufferBudget.newShare());
    this.asides = new Asides(rocks.readers());
    this.reclaimer = new Reclaimer(this, database, folder, rocks.smallTableBytes);
    this.reclaiming = new Asides(rocks.reclaiming());
    this.scrubbing = new Asides(Runnable::run);
    this.scrubTurn = rocks.scrubTurn;
    this.folder = folder;
    this.flushing = new Asides(rocks.writers());
    this.unflushed = rocks.replayBudget.open(() -> flushing.start(this::flushWithBuffers));
  }

  /** Opens the table in this folder, or a new one if there is none. */
  public static RocksTable open(Rocks rocks, Path folder) {
    RocksTable table = new RocksTable(rocks, folder);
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
    try (Database database = rocks.openTableToRead(checkpoint)) {
      database.verifyChecksums();
      return number(database.get(APPLIED_KEY));
    } catch (RocksDBException e) {
      throw DiskException.of(e);
    }
  }

  /** Throws unless the folder has a table, of which little is read. It changes no file. */
  public static void requireExists(Rocks rocks, Path folder) {
    peek(rocks, folder, APPLIED_KEY);
  }

  /** One row of a closed table or a checkpoint, or null. It changes no file. */
  public static byte[] peek(Rocks rocks, Path folder, byte[] key) {
    try (Database database = rocks.openTableToRead(folder)) {
      return database.get(key);
    } catch (RocksDBException e) {
      throw DiskException.of(e);
    }
  }

  @Override
  public byte[] get(byte[] key) {
    requireOpen();
    return rows.get(key);
  }

  @Override
  public byte[] get(byte[] key, byte[] known, long knownAtIndex) {
    requireOpen();
    return rows.get(key, known, knownAtIndex);
  }

  @Override
  public Glimpse glimpse(byte[] key) {
    requireOpen();
    return rows.glimpse(key);
  }

  @Override
  public Row newRow() {
    return pool.next();
  }

  @Override
  public void put(Row row) {
    requireUnreserved(row.seriesEnd() == 0 ? ALONE : row.keyBytes());
    staged.add(row.addition);
  }

  @Override
  public void putExpiring(Row row) {
    row.isExpiring = true;
    put(row);
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    byte[] start = isReserved(from) ? FIRST_UNRESERVED_KEY : from;
    if (Arrays.compareUnsigned(start, to) < 0) {
      staged.add(buffer -> buffer.deleteRange(start, to));
    }
  }

  @Override
  public void scan(
      byte[] series,
      byte[] from,
      byte[] to,
      boolean downwards,
      BiPredicate<byte[], byte[]> visitor) {
    requireOpen();
    requireUnreserved(series);
    rows.scan(series, from, to, downwards, () -> false, visitor);
  }

  @Override
  public byte[] scanSlice(
      byte[] series,
      byte[] from,
      byte[] to,
      boolean downwards,
      BiPredicate<byte[], byte[]> visitor) {
    requireOpen();
    requireUnreserved(series);
    return rows.scan(series, from, to, downwards, database.newScanBudget()::isSpent, visitor);
  }

  @Override
  public long estimateBytes(byte[] from, byte[] to) {
    return database.estimateBytes(from, to);
  }

  @Override
  public void readAside(Runnable reads) {
    asides.start(reads);
  }

  @Override
  public void deleteRangeIn(byte[] series, byte[] from, byte[] to) {
    requireUnreserved(series);
    if (Arrays.compareUnsigned(from, to) >= 0) {
      return;
    }
    if (!staged.isEmpty() && staged.getLast() instanceof RangeDeletion last && last.isIn(series)) {
      last.add(from, to);
    } else {
      staged.add(new RangeDeletion(series, from, to));
    }
  }

  @Override
  public synchronized void commit(long index) {
    requireOpen();
    asides.throwIfAnyFailed();
    reclaiming.throwIfAnyFailed();
    flushing.throwIfAnyFailed();
    scrubbing.throwIfAnyFailed();
    merger.throwIfAnyFailed();
    staged.add(newRow().add(APPLIED_KEY).beginValue().addLong(index).addition);
    rows.add(staged);
    unflushed.add(staged.size());
    staged.clear();
    pool.takeAllBack();
    appliedIndex = index;
    // Sealing throws if the last write failed, which should not go unnoticed for long.
    if (rows.isFull() || rows.written().isCompletedExceptionally()) {
      rows.seal(/* willFlush= */ false);
    }
  }

  /** An idle table has no commit that would report it. Any thread may call this. */
  public void throwIfAReadFailed() {
    asides.throwIfAnyFailed();
  }

  @Override
  public synchronized Snapshot snapshot() {
    requireOpen();
    rows.seal(/* willFlush= */ false);
    var snapshot = new RocksSnapshot(database, openSnapshots::remove);
    openSnapshots.add(snapshot);
    snapshot.awaits(rows.afterWriting(snapshot::take));
    return snapshot;
  }

  @Override
  public long appliedIndex() {
    return appliedIndex;
  }

  /**
   * Makes a durable copy, mostly of hard links, in a folder that does not exist yet. It holds at
   * least every commit made before the call. Any thread may call this while another uses the table.
   */
  public void checkpoint(Path folder) {
    synchronized (checkpointing) {
      requireOpen();
      unflushed.clear();
      writeBuffers(/* willFlush= */ true);
      database.checkpoint(folder);
      merger.look();
    }
  }

  /**
   * Frees the space of deleted rows if that is worthwhile, on another thread, which then reports.
   * To be called a few times a minute, by any thread. It does nothing while the last call is at
   * work.
   */
  public void reclaim(LongSupplier nanoTime, Consumer<Reclaimed> then) {
    // A thread of its own, so that closing the table never waits for another table's merge.
    reclaim(nanoTime, merge -> MergingThreads.FACTORY.newThread(merge).start(), then);
  }

  /** The executor runs the long part of the work, during which no lock is held. */
  void reclaim(LongSupplier nanoTime, Executor merging, Consumer<Reclaimed> then) {
    if (!closed && isReclaiming.compareAndSet(false, true)) {
      reclaiming.start(
          () -> {
            Reclaimed report;
            try {
              NativeHeap.trimIfDue();
              report = reclaimer.run(nanoTime.getAsLong(), merging);
              merger.look(); // The disk may have room now, or a merge may have been in the way.
            } finally {
              isReclaiming.set(false);
            }
            then.accept(report);
          });
    }
  }

  /** Whether the disk lacks room for all of the node's tables once more. Any thread may ask. */
  public boolean isDiskTight() {
    return merger.isDiskTight();
  }

  /** A count that rises whenever a merge has replaced files. Any thread may ask. */
  public long merges() {
    return database.merges();
  }

  /** The scrub covers every commit so far. Any thread may call this. */
  public TableScrub beginScrub() {
    return new TableScrub(this, database, folder);
  }

  /** The names of the files that have its rows. There are none once it is closed. */
  Set<String> filesInUse() {
    Set<String> names = new HashSet<>();
    scrubbing.start(() -> names.addAll(database.filesInUse()));
    return names;
  }

  /** Gives false instead if the table is closed, or another of the node's is being rewritten. */
  boolean whileOpen(BooleanSupplier rewrite) {
    var result = new AtomicBoolean();
    if (scrubTurn.tryLock()) {
      try {
        scrubbing.start(() -> result.set(rewrite.getAsBoolean()));
      } finally {
        scrubTurn.unlock();
      }
    }
    return result.get();
  }

  @Override
  public void close() {
    asides.stop();
    merger.letWritesPass();
    synchronized (checkpointing) {
      synchronized (this) {
        if (closed) {
          return;
        }
        closed = true;
        rows.close();
        database.stopBackgroundWork();
      }
    }
    // Without the locks, since the reclaimer may be waiting for them.
    reclaiming.stop();
    scrubbing.stop();
    flushing.stop();
    merger.stop();
    unflushed.close();
    openSnapshots.forEach(Snapshot::close);
    database.close();
  }

  /** Afterwards the database has at least every commit that was made before the previous call. */
  void limitLag() {
    boolean mayWait;
    synchronized (this) {
      mayWait = rows.asksForMoreTime();
    }
    if (mayWait) {
      WriteBehind.await(written());
    } else {
      writeBuffers(/* willFlush= */ false);
    }
  }

  /** Returns once the database has every commit so far, or at once if the table is closed. */
  void writeBuffers(boolean willFlush) {
    // Sealing would wait for this too, but with the lock held.
    WriteBehind.await(written());
    WriteBehind.await(seal(willFlush));
  }

  void flush() {
    synchronized (checkpointing) {
      if (!closed) {
        database.flush();
        merger.look();
      }
    }
  }

  /** Puts every commit so far into files. Any thread may call this. */
  public void flushWithBuffers() {
    writeBuffers(/* willFlush= */ true);
    flush();
  }

  long expiredBytes() {
    synchronized (checkpointing) {
      return database.expiredBytes();
    }
  }

  Set<Snapshot> openSnapshots() {
    return Set.copyOf(openSnapshots);
  }

  private synchronized CompletableFuture<Void> written() {
    return rows.written();
  }

  private synchronized CompletableFuture<Void> seal(boolean willFlush) {
    if (!closed) {
      rows.seal(willFlush);
    }
    return rows.written();
  }

  private void load(Path folder) {
    database.recover();
    long format = number(get(FORMAT_KEY));
    if (format == 0) {
      rows.add(List.of(buffer -> buffer.add(FORMAT_KEY, ALONE, bytes(FORMAT))));
    } else if (format != FORMAT) {
      throw DiskException.unknownFormat(folder.toString(), format, FORMAT);
    }
    appliedIndex = number(get(APPLIED_KEY));
    rows.beginAfter(appliedIndex);
  }

  /** RocksDB would crash the process instead. */
  private void requireOpen() {
    if (closed) {
      throw new IllegalStateException("the table is closed");
    }
  }

  private static void requireUnreserved(byte[] key) {
    if (isReserved(key)) {
      throw new IllegalArgumentException("keys that start with a zero byte are reserved");
    }
  }

  private static boolean isReserved(byte[] key) {
    return key.length == 0 || key[0] == 0;
  }

  private static byte[] bytes(long number) {
    return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
  }

  static long number(byte[] bytes) {
    return bytes == null ? 0 : ByteBuffer.wrap(bytes).getLong();
  }
}
