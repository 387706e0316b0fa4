package io.tenure.kv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.PerfContext;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Scans of a real RocksDB with more deleted rows than one slice passes over. */
class SlicedScanTest {
  private static final byte[] SERIES = "series".getBytes(UTF_8);
  private static final int ROWS = 5 * ScanBudget.MOST_SKIPPED_ROWS;

  private final Random random = new Random(1);
  private final NavigableSet<Integer> model = new TreeSet<>();

  /** Deletions become ranges only within a time limit, which a busy machine must not use up. */
  private final AtomicLong nanos = new AtomicLong();

  private volatile long tickNanos;

  @TempDir Path folder;
  private Rocks rocks;
  private RocksTable table;

  @BeforeEach
  void open() {
    rocks =
        new Rocks(folder, 64 << 20, ReplayBudget.forCores(32), () -> nanos.addAndGet(tickNanos));
    table = RocksTable.open(rocks, folder.resolve("table"));
  }

  @AfterEach
  void close() {
    table.close();
    rocks.close();
  }

  @Test
  void fewRowsAreLeftAmongTombstones_slicesAreBoundedAndTogetherHaveEachRowOnce() {
    put(IntStream.range(0, ROWS), 1);
    removeShuffled(IntStream.range(0, ROWS).filter(row -> row % 100_000 != 99_999));
    // These stay in the buffer.
    put(random.ints(50, 0, ROWS), 1);

    assertEveryKindOfScanTakes(5, 6);
  }

  @Test
  void everyGapIsShort_theirSumStillEndsASlice() {
    put(IntStream.range(0, ROWS), 1);
    removeShuffled(IntStream.range(0, ROWS).filter(row -> row % 50 != 0));

    assertEveryKindOfScanTakes(5, 6);
  }

  @Test
  void deletedRowsAreFewButLarge_theirBytesEndASlice() {
    put(IntStream.range(0, 2000), 100_000);
    table.checkpoint(folder.resolve("flushed"));
    // No merge drops the rows while a snapshot needs them.
    try (Snapshot _ = table.snapshot()) {
      removeShuffled(IntStream.range(0, 2000).filter(row -> row % 400 != 0));
      table.snapshot().close();

      assertEveryKindOfScanTakes(2, 7);
    }
  }

  @Test
  void rowsAreRemovedInOrder_oneSliceJumpsOverThemAll() {
    put(IntStream.range(0, ROWS), 1);
    table.checkpoint(folder.resolve("flushed"));
    remove(IntStream.range(0, ROWS - 10).filter(row -> row % 70_001 != 0).boxed().toList());

    assertEveryKindOfScanTakes(1, 1);
  }

  /**
   * RocksDB walks over these rows without counting them, so one slice does the work of two. It is
   * the same in a file that it has merged while a snapshot needed the rows.
   */
  @Test
  void rowsShareASortedRunWithTheRangeThatDeletesThem_theirScanIsSliced_expectedToFail()
      throws RocksDBException {
    int deleted = 2 * ScanBudget.MOST_SKIPPED_ROWS;
    // A large buffer would become a file of its own, but these all go into one memtable.
    for (int first = 0; first <= deleted; first += 500) {
      put(IntStream.range(first, first + 500), 1);
      table.writeBuffers(/* willFlush= */ false);
    }
    try (Snapshot _ = table.snapshot();
        RocksDB anyDatabase = RocksDB.open(folder.resolve("other").toString())) {
      table.deleteRangeIn(SERIES, key(0), key(deleted));
      table.commit(table.appliedIndex() + 1);
      model.headSet(deleted).clear();
      table.writeBuffers(/* willFlush= */ false);
      // These counters belong to the thread, whichever database it reads.
      PerfContext counters = anyDatabase.getPerfContext();
      counters.reset();

      assertScanTakes(/* downwards= */ false, 1, 1);

      assertThat(counters.getNextOnMemtableCount()).isGreaterThanOrEqualTo(deleted);
    }
  }

  @Test
  void theDiskIsTooSlowToCheckARange_eachRowLeavesATombstone() {
    tickNanos = 100_000;
    put(IntStream.range(0, ROWS), 1);
    table.checkpoint(folder.resolve("flushed"));
    remove(IntStream.range(0, ROWS - 10).boxed().toList());

    assertEveryKindOfScanTakes(5, 6);
  }

  @Test
  void rowsAreWrittenAfterASnapshot_itsScanPassesThemInSlices() {
    put(IntStream.of(0, ROWS / 2, ROWS), 1);
    try (Snapshot snapshot = table.snapshot()) {
      put(IntStream.range(0, ROWS), 1);
      table.writeBuffers(/* willFlush= */ false);

      List<Integer> seen = new ArrayList<>();
      assertThat(slicesOf(snapshot, seen)).isBetween(5, 6);
      assertThat(seen).containsExactly(0, ROWS / 2, ROWS);
    }
  }

  @Test
  void runsOfEveryLengthAreRemovedAndWrittenAgain_exactlyTheRightRowsStay() {
    for (int round = 0; round < 150; round++) {
      int from = random.nextInt(20_000);
      int to = from + 1 + random.nextInt(6000);
      int gap = 1 + random.nextInt(1500);
      IntStream rows = IntStream.range(from, to).filter(_ -> random.nextInt(gap) > 0);
      switch (random.nextInt(7)) {
        case 0, 1, 2 -> put(rows, 1);
        case 3, 4, 5 -> remove(rows.boxed().toList());
        default -> {
          table.deleteRangeIn(SERIES, key(from), key(to));
          table.commit(table.appliedIndex() + 1);
          model.subSet(from, to).clear();
        }
      }
      assertScanTakes(random.nextBoolean(), 1, 1);
      if (round % 20 == 0) {
        table.checkpoint(folder.resolve("checkpoint-" + round));
      } else if (random.nextBoolean()) {
        assertEveryKindOfScanTakes(1, 1);
      }
    }
  }

  private void assertEveryKindOfScanTakes(int leastSlices, int mostSlices) {
    assertScanTakes(/* downwards= */ false, 1, mostSlices);
    assertScanTakes(/* downwards= */ true, 1, mostSlices);
    try (Snapshot snapshot = table.snapshot()) {
      List<Integer> seen = new ArrayList<>();
      assertThat(slicesOf(snapshot, seen)).isBetween(leastSlices, mostSlices);
      assertThat(seen).isEqualTo(List.copyOf(model));
    }
    // By now the database has all that the buffers had.
    assertScanTakes(/* downwards= */ false, leastSlices, mostSlices);
    assertScanTakes(/* downwards= */ true, leastSlices, mostSlices);
  }

  private void assertScanTakes(boolean downwards, int leastSlices, int mostSlices) {
    List<Integer> seen = new ArrayList<>();
    int slices = 0;
    byte[] lowest = key(0);
    byte[] highest = key(Integer.MAX_VALUE);
    for (byte[] position = downwards ? highest : lowest; position != null; slices++) {
      position =
          table.scanSlice(
              SERIES,
              downwards ? lowest : position,
              downwards ? position : highest,
              downwards,
              (key, _) -> seen.add(ByteBuffer.wrap(key).getInt()));
    }
    assertThat(downwards ? seen.reversed() : seen).isEqualTo(List.copyOf(model));
    assertThat(slices).isBetween(leastSlices, mostSlices);
  }

  private static int slicesOf(Snapshot snapshot, List<Integer> seen) {
    int slices = 0;
    for (Queue<byte[]> starts = new ArrayDeque<>(List.of(SERIES)); !starts.isEmpty(); slices++) {
      snapshot.scanSlice(
          starts.remove(),
          Snapshot.end(),
          (key, _) -> seen.add(ByteBuffer.wrap(key).getInt(SERIES.length)),
          starts::add);
    }
    return slices;
  }

  private void put(IntStream rows, int valueBytes) {
    for (int row : rows.toArray()) {
      byte[] value = new byte[valueBytes];
      random.nextBytes(value);
      table.putIn(SERIES, key(row), value);
      table.commit(table.appliedIndex() + 1);
      model.add(row);
    }
  }

  /** In such an order that no run of neighbours is deleted together, so each leaves a tombstone. */
  private void removeShuffled(IntStream rows) {
    List<Integer> shuffled = new ArrayList<>(rows.boxed().toList());
    Collections.shuffle(shuffled, random);
    for (int first = 0; first < shuffled.size(); first += 500) {
      remove(shuffled.subList(first, Math.min(first + 500, shuffled.size())));
      table.snapshot().close();
    }
  }

  private void remove(List<Integer> rows) {
    for (int row : rows) {
      table.putIn(SERIES, key(row), null);
      table.commit(table.appliedIndex() + 1);
      model.remove(row);
    }
  }

  private static byte[] key(int row) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(row).array();
  }
}
