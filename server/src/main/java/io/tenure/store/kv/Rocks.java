package io.tenure.store.kv;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.Env;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.WriteBufferManager;

/** What all of a node's RocksDB databases share: the library, settings and one memory budget. */
public final class Rocks implements AutoCloseable {
  private static final long KIB = 1024;
  private static final long MIB = 1024 * KIB;

  private final Readers readers = new Readers();
  private final ExecutorService writers =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("table-writer-", 0).daemon().factory());
  private final int bufferBytes;
  private final Cache cache;
  private final WriteBufferManager writeBuffers;
  private final BloomFilter bloomFilter;
  private final SstFileManager deletions;
  private final Options forTables;

  /**
   * @param scratch a folder in which the native library may lie for a moment
   * @param cacheBytes for the block cache and the tables' write buffers together.
   */
  public Rocks(Path scratch, long cacheBytes) {
    loadLibrary(scratch);
    bufferBytes =
        (int)
            Math.clamp(
                Math.min(cacheBytes / 128, Runtime.getRuntime().maxMemory() / 512),
                64 * KIB,
                4 * MIB);
    setUpCompactionThreads();
    cache = new LRUCache(cacheBytes);
    writeBuffers = new WriteBufferManager(cacheBytes / 2, cache);
    bloomFilter = new BloomFilter(10);
    deletions = gentleDeletions();
    forTables = options(Math.clamp(cacheBytes / 8, 2 * MIB, 128 * MIB));
  }

  /** For a table's {@link WriteBehind}, which has two buffers of this size on the heap. */
  int bufferBytes() {
    return bufferBytes;
  }

  /** Nothing else waits for a read aside, so nothing else would show that the disk has stalled. */
  public boolean hasReadTakenOver(Duration time) {
    return readers.isAnyBusyFor(time);
  }

  Executor readers() {
    return readers;
  }

  Executor writers() {
    return writers;
  }

  RocksDB openTable(Path folder) {
    return open(forTables, folder);
  }

  RocksDB openTableToRead(Path folder) throws RocksDBException {
    return RocksDB.openReadOnly(forTables, folder.toString());
  }

  /** Call this only after closing every database. */
  @Override
  public void close() {
    readers.shutdown();
    writers.shutdown();
    forTables.close();
    deletions.close();
    bloomFilter.close();
    writeBuffers.close();
    cache.close();
  }

  /**
   * Replicas with like loads want to compact at the same moment, and would take every spare core.
   * So they take turns on one thread. The rare merge of a whole table has another.
   */
  private static void setUpCompactionThreads() {
    Env env = Env.getDefault().setBackgroundThreads(1, Priority.BOTTOM);
    env.lowerThreadPoolCPUPriority(Priority.LOW).lowerThreadPoolCPUPriority(Priority.BOTTOM);
  }

  /** A disk that is told to free much at once keeps the logs' syncs waiting meanwhile. */
  private static SstFileManager gentleDeletions() {
    long bytesPerSecond = 256 * MIB;
    double mostTrashPerLiveByte = 1;
    try {
      return new SstFileManager(Env.getDefault(), null, bytesPerSecond, mostTrashPerLiveByte, MIB);
    } catch (RocksDBException e) {
      throw DiskException.of(e);
    }
  }

  private Options options(long memtableBytes) {
    return new Options()
        .setSstFileManager(deletions)
        .setWriteBufferManager(writeBuffers)
        .setWriteBufferSize(memtableBytes)
        // Most rows are never changed, and levels would write each of them many times over.
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setLevel0FileNumCompactionTrigger(12)
        .setLevel0SlowdownWritesTrigger(32)
        .setLevel0StopWritesTrigger(48)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        .setTableFormatConfig(blocks())
        .useFixedLengthPrefixExtractor(Table.TELLING_BYTES)
        .setCreateIfMissing(true)
        .setMaxWriteBufferNumber(4)
        // Reads slow down with each deleted range that has not been flushed.
        .setMemtableMaxRangeDeletions(1_000)
        .setMaxBackgroundJobs(2)
        // Each database has one writer, which can then start from where its last row went.
        .setAllowConcurrentMemtableWrite(false)
        // The defaults cost megabytes of memory and disk for each idle database.
        .setArenaBlockSize(128 * KIB)
        .setManifestPreallocationSize(64 * KIB)
        .setMaxManifestFileSize(4 * MIB)
        .setMaxFileOpeningThreads(1)
        // Spreads out writing back, which would otherwise hold up a log's fsync.
        .setBytesPerSync(MIB)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setKeepLogFileNum(2)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0);
  }

  private BlockBasedTableConfig blocks() {
    return new BlockBasedTableConfig()
        .setBlockCache(cache)
        // Blocks are compressed one by one, and this many bytes hold a small object's repeats.
        .setBlockSize(16 * KIB)
        .setFilterPolicy(bloomFilter)
        .setCacheIndexAndFilterBlocks(true)
        // A whole file's filter may not fit into the cache, and would then be read for every key.
        .setIndexType(IndexType.kTwoLevelIndexSearch)
        .setPartitionFilters(true)
        .setPinL0FilterAndIndexBlocksInCache(true);
  }

  private static RocksDB open(Options options, Path folder) {
    try {
      Folders.create(folder);
      if (!Files.exists(folder.resolve("CURRENT"))
          && Folders.list(folder).stream().anyMatch(Rocks::holdsData)) {
        throw DiskException.damaged(folder + " has data but no CURRENT file");
      }
      return RocksDB.open(options, folder.toString());
    } catch (IOException e) {
      throw DiskException.of(e);
    } catch (RocksDBException e) {
      throw DiskException.of(e);
    }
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
  }
}
