package io.tenure.schedules.cluster;

import io.tenure.schedules.jvm.Scheduler;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.function.Function;
import org.rocksdb.Checkpoint;
import org.rocksdb.Env;
import org.rocksdb.FlushOptions;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** What patched code calls where it would wait for a disk. */
public final class DiskHooks {
  private static Function<String, Duration> syncTimes;

  private DiskHooks() {}

  /** The function says how long a sync takes, by the name of the process. */
  static void install(Function<String, Duration> times) {
    syncTimes = times;
  }

  /** A sync takes simulated time, so that a crash can fall between the steps of a change. */
  public static void sync(FileChannel file, boolean withMetadata) throws ClosedChannelException {
    if (!file.isOpen()) {
      throw new ClosedChannelException();
    }
    Scheduler.sleep(syncTimes.apply(Scheduler.currentProcess().name()));
  }

  /**
   * RocksDB's threads are real. A checkpoint is what sets them to work, so waiting for them here
   * keeps them from changing files behind the simulation's back.
   */
  public static Checkpoint checkpointOnceIdle(RocksDB db) throws RocksDBException {
    try (var options = new FlushOptions()) {
      db.flush(options);
    }
    db.pauseBackgroundWork();
    db.continueBackgroundWork();
    return Checkpoint.create(db);
  }

  /** On a busy machine, that wait would be long if those threads ran only on idle cores. */
  public static Env keepPriority(Env env, Priority pool) {
    return env;
  }
}
