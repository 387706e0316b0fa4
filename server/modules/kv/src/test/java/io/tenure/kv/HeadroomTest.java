package io.tenure.kv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The disk is imagined, and holds only one table. No other kind of merge is made. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HeadroomTest {
  private static final int LIVE_BYTES = 20 << 20;
  private static final long SMALL_DISK_BYTES = Headroom.SPARE_BYTES + 4 * LIVE_BYTES;
  private static final int RUNS_PER_COPY = 5;

  private final Random random = new Random(1);

  private final Queue<Thread> threads = new ConcurrentLinkedQueue<>();

  @TempDir Path folder;
  private Rocks rocks;
  private Database database;
  private Merger merger;
  private Runnable whileMeasuring = () -> {};

  @AfterEach
  void close() throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
    merger.stop();
    database.close();
    rocks.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {256, 65_536})
  void rowsAreOverwrittenOnASmallDisk_thereIsAlwaysRoomToMerge(int rowBytes) {
    open(SMALL_DISK_BYTES, Runnable::run);

    for (int run = 0; run < 8 * RUNS_PER_COPY; run++) {
      int part = run % RUNS_PER_COPY;
      merger.pace(() -> writeRun(part, rowBytes));
      assertThat(SMALL_DISK_BYTES - database.lastingBytes())
          .isGreaterThan(Headroom.SPARE_BYTES + LIVE_BYTES);
    }

    assertThat(database.merges()).isBetween(2L, 8L);
  }

  @Test
  void theDiskHasRoomForTheTableOnceMore_nothingIsSurveyedOrMerged() {
    open(
        3 * SMALL_DISK_BYTES,
        _ -> {
          throw new AssertionError("it has begun to make room");
        });

    for (int run = 0; run < 4 * RUNS_PER_COPY; run++) {
      int part = run % RUNS_PER_COPY;
      merger.pace(() -> writeRun(part, 65_536));
    }

    assertThat(merger.isDiskTight()).isFalse();
  }

  @Test
  void liveRowsFillTheDisk_writesPassAndNothingIsMerged() {
    open(SMALL_DISK_BYTES, Runnable::run);

    for (int run = 0; run < 4 * RUNS_PER_COPY; run++) {
      int part = run;
      merger.pace(() -> writeRun(part, 65_536));
    }

    assertThat(merger.isDiskTight()).isTrue();
    assertThat(database.merges()).isZero();
  }

  @Test
  void aSnapshotHoldsTheReplacedRows_theyAreMergedAwayOnlyAfterIt() {
    open(SMALL_DISK_BYTES, Runnable::run);
    for (int part = 0; part < RUNS_PER_COPY; part++) {
      writeRun(part, 65_536);
    }

    try (FrozenRows _ = database.freeze()) {
      for (int run = 0; run < 2 * RUNS_PER_COPY; run++) {
        int part = run % RUNS_PER_COPY;
        merger.pace(() -> writeRun(part, 65_536));
      }
      assertThat(database.merges()).isZero();
    }
    merger.look();

    assertThat(database.lastingBytes()).isLessThan(3 * LIVE_BYTES / 2);
  }

  @Test
  void makingRoomIsSlow_writesWaitWhileThereIsStillRoom() {
    long diskBytes = 5 * LIVE_BYTES;
    var mayGoOn = new CompletableFuture<Void>();
    var isHeld = new CompletableFuture<Void>();
    open(diskBytes, work -> threads.add(Thread.ofPlatform().name("making-room").start(work)));
    for (int run = 0; run < 2 * RUNS_PER_COPY + 1; run++) {
      writeRun(run % RUNS_PER_COPY, 65_536);
    }
    // Its first measurement sets the limit for the survey, and that holds until the next is set.
    int[] measurements = {0};
    whileMeasuring =
        () -> {
          if (Thread.currentThread().getName().equals("making-room") && ++measurements[0] == 2) {
            isHeld.complete(null);
            mayGoOn.join();
          }
        };
    merger.look();
    isHeld.join();

    Thread writer =
        Thread.ofPlatform()
            .start(
                () -> {
                  for (int run = 0; run < 3 * RUNS_PER_COPY; run++) {
                    int part = run % RUNS_PER_COPY;
                    merger.pace(() -> writeRun(part, 65_536));
                  }
                });
    try {
      await().until(() -> writer.getState() == Thread.State.TIMED_WAITING || !writer.isAlive());
      assertThat(diskBytes - database.lastingBytes()).isGreaterThan(3 * LIVE_BYTES / 2);
    } finally {
      mayGoOn.complete(null);
    }
    await().forever().until(() -> !writer.isAlive());
    assertThat(database.merges()).isPositive();
  }

  private void open(long diskBytes, Executor executor) {
    rocks = new Rocks(folder, 64 << 20);
    database = rocks.openTable(folder.resolve("table"));
    var headroom =
        new Headroom(
            executor,
            _ -> {
              whileMeasuring.run();
              return diskBytes - database.lastingBytes();
            });
    merger = new Merger(database, folder, new MergingThreads(_ -> {}, _ -> {}), headroom);
  }

  private void writeRun(int part, int rowBytes) {
    int rows = LIVE_BYTES / RUNS_PER_COPY / rowBytes;
    var buffer = new WriteBuffer();
    for (int row = 0; row < rows; row++) {
      byte[] value = new byte[rowBytes];
      random.nextBytes(value);
      buffer.add(
          ByteBuffer.allocate(9).put((byte) 'k').putInt(row).putInt(part).array(),
          new byte[0],
          value);
    }
    database.write(buffer);
    database.flush();
  }
}
