package io.tenure.raft.log;

import io.tenure.kv.DiskException;
import io.tenure.loop.Stopwatch;
import io.tenure.loop.TimeSlice;
import io.tenure.raft.FailureLatch;
import io.tenure.raft.core.Entry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * A short log that takes the syncs of all of a node's replicas, so that one write serves them all.
 *
 * <p>An entry is safe once it is here. It reaches its replica's own files within about a second,
 * and then its place here is overwritten. This log is read only after a crash, or after a replica's
 * files have failed, by a {@link Redo}.
 */
public final class NodeLog implements AutoCloseable {
  /** It lies beside the replicas' folders. */
  public static final String FOLDER = "node-log";

  static final long LAP_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int LAP_BYTES = 16 << 20;
  private static final BufferPool BUFFERS =
      new BufferPool(NodeWrite.BUFFER_BYTES, GroupCommit.MOST_AT_ONCE);

  /**
   * What only tests change.
   *
   * @param slowSync from here on, writes overlap
   * @param canBeDirect whether writes to a file can bypass the system's cache
   * @param nanoTime by which laps end, and files grow stale
   */
  record Tuning(Duration slowSync, Predicate<Path> canBeDirect, LongSupplier nanoTime) {
    static final Tuning USUAL =
        new Tuning(Duration.ofMillis(2), BlockWriter::canBeDirect, System::nanoTime);
  }

  private final Executor background;
  private final LongSupplier nanoTime;
  private final NodeFiles files;
  private final GroupCommit syncs;
  private final Requests requests;
  private final NodeRecord.Encoder encoder = new NodeRecord.Encoder();
  private final Stopwatch beginningLap = new Stopwatch();
  private final AtomicInteger lapsBeingEnded = new AtomicInteger();
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();

  /** Null until the next write. */
  private Lap lap;

  /**
   * None of the node's replicas may be running. It changes no file until one of them syncs.
   *
   * @param folder holds the replicas' folders
   * @param afterPass runs a task once the loop that asks for syncs has done so for all its groups
   * @param background for work that waits for the disk. Each task needs a thread at once.
   */
  public NodeLog(String node, Path folder, Executor afterPass, Executor background) {
    this(node, folder, afterPass, background, Tuning.USUAL);
  }

  NodeLog(String node, Path folder, Executor afterPass, Executor background, Tuning tuning) {
    try {
      this.files = new NodeFiles(folder.resolve(FOLDER), tuning.canBeDirect);
    } catch (IOException e) {
      throw DiskException.of(e);
    }
    this.background = background;
    this.nanoTime = tuning.nanoTime;
    this.syncs = new GroupCommit(background, tuning.slowSync);
    Thread writer =
        Thread.ofPlatform()
            .name(node + "-raft-log")
            .daemon()
            .unstarted(TimeSlice.inBriefSlices(this::run));
    this.requests = new Requests(writer, afterPass);
    writer.start();
  }

  /**
   * Opens a replica's log, and shows every entry to the caller, oldest first.
   *
   * @param committedIndex a bad record up to this one is damage, and not a torn tail. So it must
   *     not be beyond what the log has synced.
   * @throws DiskException if the files are damaged, or cannot be read
   */
  public EntryLog open(
      LogSettings settings, long committedIndex, FailureLatch latch, Consumer<Entry> each) {
    var own = new LogFiles(settings, committedIndex, latch, background, each);
    return new QueuedLog(this, own, latch, background);
  }

  /**
   * No file that exists now is used again, so that all its records soon leave the disk. Any thread
   * may call this. The result is for {@link #areGoneThrough}.
   */
  public long retireFiles() {
    long number = files.retireAll();
    background.execute(() -> files.deleteStale(now()));
    return number;
  }

  /** It waits for the disk. */
  public boolean areGoneThrough(long number) throws IOException {
    files.deleteStale(now());
    return files.areGoneThrough(number);
  }

  void ask(QueuedLog log, long withinNanos) {
    requests.ask(log, withinNanos);
  }

  /** For its own thread. The write that is being filled does not count. */
  void afterWritesSoFar(Runnable action) {
    syncs.afterAll(action);
  }

  boolean isStuck() {
    return syncs.isStuck() || beginningLap.isStuck();
  }

  private void run() {
    try {
      long tidyNanos = now() + NodeFiles.STALE_NANOS;
      while (!requests.isClosed()) {
        if (requests.await(System.nanoTime() + nanosUntilChores(tidyNanos))) {
          syncs.awaitTurn();
          writeFor(requests.takeAll());
        }
        endLapIfDue();
        if (now() - tidyNanos >= 0) {
          tidyNanos = now() + NodeFiles.STALE_NANOS;
          syncs.afterAll(() -> background.execute(() -> files.deleteStale(now())));
        }
      }
      syncs.awaitAll();
      if (lap != null) {
        files.endLap(lap, now());
      }
      files.deleteStale(now() + NodeFiles.STALE_NANOS);
    } finally {
      stopped.complete(null);
    }
  }

  /** A lap that is overdue waits for the one before it, and is looked at now and then. */
  private long nanosUntilChores(long tidyNanos) {
    return lap == null
        ? tidyNanos - now()
        : Math.max(lap.begunNanos + LAP_NANOS - now(), LAP_NANOS / 10);
  }

  private void writeFor(List<QueuedLog> logs) {
    try {
      for (int next = 0; next < logs.size(); ) {
        if (next > 0) {
          endLapIfDue();
          syncs.awaitTurn();
        }
        var write = new NodeWrite(encoder, BUFFERS.take());
        while (next < logs.size() && write.hasRoomForALog()) {
          join(logs.get(next++), write);
        }
        if (write.logs.isEmpty() || !tryToBegin(write)) {
          BUFFERS.giveBack(write.buffer);
        }
      }
    } catch (RuntimeException | Error e) {
      logs.forEach(log -> log.fail(e));
    }
  }

  private static void join(QueuedLog log, NodeWrite write) {
    try {
      log.join(write);
    } catch (RuntimeException e) {
      log.fail(e);
    }
  }

  private boolean tryToBegin(NodeWrite write) {
    if (lap == null) {
      beginningLap.start();
      try {
        lap = files.beginLap(now());
      } catch (IOException e) {
        write.fail(DiskException.of(e));
        return false;
      } finally {
        beginningLap.stop();
      }
    }
    boolean overlaps = syncs.shouldOverlap();
    Runnable writing = lap.place(write, overlaps);
    if (overlaps) {
      syncs.begin(writing);
    } else {
      syncs.finish(writing);
    }
    syncs.afterAll(
        () -> {
          BUFFERS.giveBack(write.buffer);
          write.acknowledge();
        });
    return true;
  }

  /** On a slow disk laps grow longer, so that the replicas' own syncs do not pile up. */
  private void endLapIfDue() {
    if (lap != null
        && (lap.hasFailed()
            || lap.usedBytes() >= LAP_BYTES
            || (now() - lap.begunNanos >= LAP_NANOS && lapsBeingEnded.get() == 0))) {
      Lap ended = lap;
      lap = null;
      lapsBeingEnded.incrementAndGet();
      syncs.afterAll(() -> background.execute(() -> end(ended)));
    }
  }

  private void end(Lap ended) {
    try {
      files.endLap(ended, now());
    } finally {
      lapsBeingEnded.decrementAndGet();
    }
    files.deleteStale(now());
  }

  private long now() {
    return nanoTime.getAsLong();
  }

  /** Close the replicas' logs first. If all have closed in order, little or nothing is left. */
  @Override
  public void close() {
    requests.close();
    stopped.join();
  }
}
