package io.tenure.kv;

import java.io.IOException;
import java.lang.foreign.SymbolLookup;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.WriteBufferManager;

/** What all of a node's RocksDB databases share: the library, settings and one memory budget. */
public final class Rocks implements AutoCloseable {
  static final CompressionType COMPRESSION = CompressionType.LZ4_COMPRESSION;

  private static final long KIB = 1024;
  private static final long MIB = 1024 * KIB;
  private static final int FILTER_BITS_PER_KEY = 10;

  /** Blocks are compressed one by one, and this many bytes hold a small object's repeats. */
  private static final long BLOCK_BYTES = 16 * KIB;

  private final Readers readers = new Readers();
  private final ExecutorService writers =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("table-writer-", 0).daemon().factory());

  /** One thread, so that a node merges one table at a time for the sake of its deleted rows. */
  private final ExecutorService reclaiming =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("table-reclaimer").daemon().factory());

  private final ExecutorService smallMerges =
      Executors.newSingleThreadExecutor(MergingThreads.FACTORY);
  private final ExecutorService largeMerges =
      Executors.newSingleThreadExecutor(MergingThreads.FACTORY);

  final MergingThreads merging = new MergingThreads(smallMerges, largeMerges);

  final Headroom headroom = new Headroom(writers, folder -> folder.toFile().getUsableSpace());

  /** Held by the one table that is being rewritten for a {@link TableScrub}. */
  final Lock scrubTurn = new ReentrantLock();

  final ReplayBudget replayBudget;

  final BufferBudget bufferBudget;

  /** About what the runs take that wait for their first merge. */
  final long smallTableBytes;

  private final LongSupplier nanoTime;
  private final Cache cache;
  private final WriteBufferManager writeBuffers;
  private final BloomFilter bloomFilter;
  private final DBOptions forDatabases;
  private final ColumnFamilyOptions forLasting;
  private final ColumnFamilyOptions forExpiring;

  /**
   * @param scratch a folder in which the native library may lie for a moment
   * @param cacheBytes for the block cache and the tables' write buffers together.
   */
  public Rocks(Path scratch, long cacheBytes) {
    this(
        scratch,
        cacheBytes,
        ReplayBudget.forCores(Runtime.getRuntime().availableProcessors()),
        System::nanoTime);
  }

  Rocks(Path scratch, long cacheBytes, ReplayBudget replayBudget, LongSupplier nanoTime) {
    this(
        scratch,
        cacheBytes,
        replayBudget,
        new BufferBudget(cacheBytes, memtableBytesOf(cacheBytes), Runtime.getRuntime().maxMemory()),
        nanoTime);
  }

  Rocks(
      Path scratch,
      long cacheBytes,
      ReplayBudget replayBudget,
      BufferBudget bufferBudget,
      LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    this.bufferBudget = bufferBudget;
    this.replayBudget = replayBudget;
    this.smallTableBytes = 8L * memtableBytesOf(cacheBytes);
    loadLibrary(scratch);
    cache = new LRUCache(cacheBytes);
    writeBuffers = new WriteBufferManager(cacheBytes / 2, cache);
    bloomFilter = new BloomFilter(FILTER_BITS_PER_KEY);
    forDatabases = databaseOptions();
    forLasting = lastingOptions(memtableBytesOf(cacheBytes));
    forExpiring = expiringOptions(memtableBytesOf(cacheBytes));
  }

  /** Nothing else waits for a read aside, so nothing else would show that the disk has stalled. */
  public boolean hasReadStalledFor(Duration time) {
    return readers.isAnyStalledFor(time);
  }

  /** To be called a few times a second, so that a stall is timed from its start. */
  public void noteProgressOfReads() {
    readers.noteProgress();
  }

  Executor readers() {
    return readers;
  }

  Executor reclaiming() {
    return reclaiming;
  }

  Executor writers() {
    return writers;
  }

  Database openTable(Path folder) {
    try {
      Folders.create(folder);
      if (!Folders.exists(folder.resolve("CURRENT"))
          && Folders.list(folder).stream().anyMatch(Rocks::holdsData)) {
        throw DiskException.damaged(folder + " has data but no CURRENT file");
      }
      return open(folder, RocksDB::open);
    } catch (IOException e) {
      throw DiskException.of(e);
    } catch (RocksDBException e) {
      throw DiskException.of(e);
    }
  }

  Database openTableToRead(Path folder) throws RocksDBException {
    return open(folder, RocksDB::openReadOnly);
  }

  /** Call this only after closing every database. */
  @Override
  public void close() {
    readers.shutdown();
    writers.shutdown();
    reclaiming.shutdown();
    smallMerges.shutdown();
    largeMerges.shutdown();
    forExpiring.close();
    forLasting.close();
    forDatabases.close();
    bloomFilter.close();
    writeBuffers.close();
    cache.close();
  }

  /**
   * A disk that is told to free much at once keeps the logs' syncs waiting meanwhile.
   *
   * <p>Databases must not share one of these, since it also recovers them from a full disk, and
   * then deadlocks. See journal/bugs/full-disk-stops-all-flushes.md.
   */
  private static SstFileManager gentleDeletions() {
    long bytesPerSecond = 256 * MIB;
    double mostTrashPerLiveByte = 1;
    try {
      return new SstFileManager(Env.getDefault(), null, bytesPerSecond, mostTrashPerLiveByte, MIB);
    } catch (RocksDBException e) {
      throw DiskException.of(e);
    }
  }

  private static int memtableBytesOf(long cacheBytes) {
    return (int) Math.clamp(cacheBytes / 8, 2 * MIB, 128 * MIB);
  }

  private DBOptions databaseOptions() {
    return new DBOptions()
        .setWriteBufferManager(writeBuffers)
        .setCreateIfMissing(true)
        // There is no write-ahead log, so only this keeps the column families at the same commit.
        .setAtomicFlush(true)
        // Each database has one writer, which can then start from where its last row went.
        // Turn this on only if several threads come to write to one database. Not measured alone;
        // journal/applying.md explains the sorted writes, but does not name the option.
        .setAllowConcurrentMemtableWrite(false)
        // The defaults cost megabytes of memory and disk for each idle database.
        .setManifestPreallocationSize(64 * KIB)
        .setMaxManifestFileSize(Manifests.USUAL_BYTES)
        .setMaxFileOpeningThreads(1)
        // Otherwise the reader that is last to let go of merged files deletes them, on its loop.
        .setAvoidUnnecessaryBlockingIO(true)
        // Spreads out writing back, which would otherwise hold up a log's fsync.
        .setBytesPerSync(MIB)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setKeepLogFileNum(2)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0);
  }

  private ColumnFamilyOptions lastingOptions(long memtableBytes) {
    return familyOptions(memtableBytes)
        // This only says how files lie in levels. Each table's Merger chooses what is merged.
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setPeriodicCompactionSeconds(0)
        .setTtl(0)
        .setTableFormatConfig(blocks().setPinL0FilterAndIndexBlocksInCache(true))
        .useFixedLengthPrefixExtractor(Table.TELLING_BYTES);
  }

  /** All of such a family's files stay in level 0, and their filters are too large to pin. */
  private ColumnFamilyOptions expiringOptions(long memtableBytes) {
    return familyOptions(memtableBytes).setTableFormatConfig(blocks());
  }

  private static ColumnFamilyOptions familyOptions(long memtableBytes) {
    return new ColumnFamilyOptions()
        .setWriteBufferSize(memtableBytes)
        .setMaxWriteBufferNumber(4)
        .setDisableAutoCompactions(true)
        .setCompressionType(COMPRESSION)
        // Reads slow down with each deleted range that has not been flushed.
        .setMemtableMaxRangeDeletions(1_000)
        // The default costs megabytes for each idle family.
        .setArenaBlockSize(128 * KIB);
  }

  private BlockBasedTableConfig blocks() {
    return new BlockBasedTableConfig()
        .setBlockCache(cache)
        .setBlockSize(BLOCK_BYTES)
        .setFilterPolicy(bloomFilter)
        .setCacheIndexAndFilterBlocks(true)
        // A whole file's filter may not fit into the cache, and would then be read for every key.
        .setIndexType(IndexType.kTwoLevelIndexSearch)
        .setPartitionFilters(true);
  }

  /** What the options above say about a family's files, for a {@link TableFileWriter}. */
  static String fileSettings(boolean isExpiring) {
    return (isExpiring ? "" : "prefix_extractor=fixed:" + Table.TELLING_BYTES + ";")
        + "compression=kLZ4Compression;block_based_table_factory={"
        + ("block_size=" + BLOCK_BYTES + ";filter_policy=bloomfilter:" + FILTER_BITS_PER_KEY)
        + ";index_type=kTwoLevelIndexSearch;partition_filters=true}";
  }

  /** One of RocksDB's ways to open a database. It adds a handle for each family, in their order. */
  private interface Opener {
    RocksDB open(
        DBOptions options,
        String folder,
        List<ColumnFamilyDescriptor> families,
        List<ColumnFamilyHandle> handles)
        throws RocksDBException;
  }

  private Database open(Path folder, Opener opener) throws RocksDBException {
    Manifests.checkRecordTypes(folder);
    List<ColumnFamilyDescriptor> families = new ArrayList<>();
    families.add(new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, forLasting));
    try (Options defaults = new Options()) {
      RocksDB.listColumnFamilies(defaults, folder.toString()).stream()
          .filter(ExpiringFamilies::isNameOfOne)
          .forEach(name -> families.add(new ColumnFamilyDescriptor(name, forExpiring)));
    }
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    RocksDB db;
    // The database keeps its own reference to the manager, until it is closed.
    try (SstFileManager deletions = gentleDeletions();
        var options = new DBOptions(forDatabases)) {
      db = opener.open(options.setSstFileManager(deletions), folder.toString(), families, handles);
    }
    return new Database(db, forExpiring, handles.subList(1, handles.size()), nanoTime);
  }

  private static boolean holdsData(Path file) {
    return file.toString().endsWith(".sst") || file.toString().endsWith(".log");
  }

  /**
   * Left to itself, RocksDB leaves a copy of its library in the temporary folder at every crash.
   */
  private static synchronized void loadLibrary(Path scratch) {
    Path unpacked = scratch.resolve("native");
    try {
      Folders.create(unpacked);
      try {
        NativeLibraryLoader.getInstance().loadLibrary(unpacked.toString());
      } finally {
        Folders.delete(unpacked);
      }
    } catch (IOException | UnsatisfiedLinkError _) {
      // The disk is full, or mounted noexec. The next line falls back on the temporary folder.
    }
    RocksDB.loadLibrary();
    // TableFileWriter would find this out only under load, and on every replica at once.
    if (SymbolLookup.loaderLookup().find("rocksdb_sstfilewriter_delete_range").isEmpty()) {
      throw new IllegalStateException(
          "the RocksDB library that was loaded lacks its C interface; run stores on Linux or macOS,"
              + " with no other librocksdbjni on the library path");
    }
  }
}
