package io.tenure.kv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The merging threads run only when a test says so. */
class MergerTest {
  private static final int KEYS = 40;

  private final Random random = new Random(1);
  private final Queue<Runnable> queued = new ConcurrentLinkedQueue<>();
  private final Map<Integer, byte[]> expected = new HashMap<>();

  @TempDir Path folder;
  private Rocks rocks;
  private Database database;
  private Merger merger;

  @BeforeEach
  void open() {
    rocks = new Rocks(folder, 8 << 20);
    database = rocks.openTable(folder.resolve("table"));
    merger =
        new Merger(database, folder, new MergingThreads(queued::add, queued::add), rocks.headroom);
  }

  @AfterEach
  void close() {
    database.close();
    rocks.close();
  }

  @Test
  void anyNeighboursAreMerged_everyRowKeepsItsLatestValueOrStaysDeleted() {
    for (int i = 0; i < 150; i++) {
      writeRun();
      StoredRuns runs = database.runs();
      if (runs.count() > 12) {
        int from = random.nextInt(runs.count() - 1);
        int to = random.nextInt(from + 2, Math.min(from + 6, runs.count()) + 1);

        assertThat(runs.tryToMerge(from, to)).isTrue();

        assertThat(database.runs().count()).isLessThanOrEqualTo(runs.count() - (to - from) + 1);
        assertRowsAreAsWritten();
      }
    }
    database.close();
    database = rocks.openTable(folder.resolve("table"));
    assertRowsAreAsWritten();
  }

  @Test
  void mergesGetNoTime_writesWaitUntilTheyDo() {
    while (database.runsInLevelZero() < Merger.MOST_RUNS) {
      merger.pace(this::writeRun);
    }
    var written = CompletableFuture.runAsync(() -> merger.pace(() -> {}));
    await().during(Duration.ofMillis(300)).until(() -> !written.isDone());

    while (!queued.isEmpty() && database.runs().count() > 1) {
      queued.remove().run();
    }

    written.join();
    assertThat(database.runs().count()).isOne();
    assertRowsAreAsWritten();
  }

  @Test
  void aWriteWaitsForMerges_closingEndsTheWait() {
    while (database.runsInLevelZero() < Merger.MOST_RUNS) {
      writeRun();
    }
    var written = CompletableFuture.runAsync(() -> merger.pace(this::writeRun));

    merger.letWritesPass();

    assertThat(written).succeedsWithin(Duration.ofSeconds(60));
  }

  private void writeRun() {
    var buffer = new WriteBuffer();
    if (random.nextInt(5) == 0) {
      int from = random.nextInt(KEYS);
      buffer.deleteRange(key(from), key(from + 3));
      expected.keySet().removeIf(key -> key >= from && key < from + 3);
    }
    for (int i = 0; i < 8; i++) {
      int key = random.nextInt(KEYS);
      byte[] value = random.nextInt(4) == 0 ? null : new byte[] {(byte) random.nextInt()};
      buffer.add(key(key), new byte[0], value);
      expected.put(key, value);
    }
    if (random.nextBoolean()) {
      database.write(buffer);
      database.flush();
    } else {
      long index = RocksTable.number(database.get(RocksTable.APPLIED_KEY)) + 1;
      buffer.add(new Row().add(RocksTable.APPLIED_KEY).beginValue().addLong(index));
      database.writeToFiles(buffer);
    }
  }

  private void assertRowsAreAsWritten() {
    for (int key = 0; key < KEYS; key++) {
      assertThat(database.get(key(key))).isEqualTo(expected.get(key));
    }
  }

  private static byte[] key(int number) {
    return new byte[] {'k', (byte) number};
  }
}
