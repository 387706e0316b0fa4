package io.tenure.kv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A real table has many small rows that stay, and as many bytes again in a few large rows. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReclaimerTest {
  private static final byte[] SMALL = "small".getBytes(UTF_8);
  private static final byte[] LARGE = "large".getBytes(UTF_8);
  private static final int SMALL_ROWS = 100_000;
  private static final int LARGE_ROWS = 1000;
  private static final int LARGE_BYTES = 20_000;

  private final Random random = new Random(1);

  @TempDir Path folder;
  private Rocks rocks;
  private RocksTable table;
  private long nowNanos;
  private long filledBytes;
  private int merges;

  @BeforeEach
  void fill() throws IOException {
    rocks = new Rocks(folder, 256 << 20);
    table = RocksTable.open(rocks, folder.resolve("table"));
    put(SMALL, IntStream.range(0, SMALL_ROWS), 200);
    put(LARGE, IntStream.range(0, LARGE_ROWS), LARGE_BYTES);
    flush();
    filledBytes = fileBytes();
  }

  @AfterEach
  void close() {
    table.close();
    rocks.close();
  }

  @ParameterizedTest
  @CsvSource({"range,false", "range,true", "each,false", "every other,false", "every other,true"})
  void largeRowsAreDeleted_nineTenthsOfTheirSpaceIsFreed_once(String how, boolean restarts)
      throws IOException {
    int step = how.equals("every other") ? 2 : 1;
    if (how.equals("range")) {
      clear(LARGE);
    } else {
      remove(LARGE, IntStream.range(0, LARGE_ROWS).filter(row -> row % step == 0));
    }
    if (restarts) {
      table.writeBuffers(/* willFlush= */ false);
      reopen();
    }

    reclaimAfter(Duration.ZERO);
    reclaimAfter(Duration.ofHours(1));
    reopen();
    reclaimAfter(Duration.ofHours(1));

    assertThat(filledBytes - fileBytes()).isGreaterThan(9L * LARGE_ROWS * LARGE_BYTES / step / 10);
    assertThat(merges).isOne();
    assertThat(rowsIn(SMALL)).hasSize(SMALL_ROWS);
    assertThat(rowsIn(LARGE)).hasSize(LARGE_ROWS - LARGE_ROWS / step).allMatch(it -> it % 2 == 1);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void smallRowsFollowTheDeletedLargeOnes_theirSpaceIsStillFreed(boolean areInFiles)
      throws IOException {
    byte[] sparse = "sparse".getBytes(UTF_8);
    put(sparse, IntStream.range(0, LARGE_ROWS).map(row -> row << 10), LARGE_BYTES);
    flush();
    long beforeBytes = fileBytes();
    put(sparse, IntStream.range(0, LARGE_ROWS).map(row -> (row << 10) + 1), 1);
    remove(sparse, IntStream.range(0, LARGE_ROWS).map(row -> row << 10));
    table.writeBuffers(/* willFlush= */ false);
    if (areInFiles) {
      flush();
    }

    reclaimAfter(Duration.ZERO);

    assertThat(beforeBytes - fileBytes()).isGreaterThan(9L * LARGE_ROWS * LARGE_BYTES / 10);
  }

  @Test
  void smallRowsAreDeletedHereAndThere_nineTenthsOfTheirSpaceIsFreed() throws IOException {
    remove(SMALL, IntStream.range(0, SMALL_ROWS).filter(_ -> random.nextBoolean()));
    List<Integer> left = rowsIn(SMALL);

    reclaimAfter(Duration.ZERO);

    assertThat(filledBytes - fileBytes()).isGreaterThan(180L * (SMALL_ROWS - left.size()));
    assertThat(rowsIn(SMALL)).isEqualTo(left);
  }

  @Test
  void littleOfALargeTableIsDeleted_itIsNotMerged() {
    put(LARGE, IntStream.range(LARGE_ROWS, 8 * LARGE_ROWS), LARGE_BYTES);
    flush();
    remove(LARGE, IntStream.range(0, LARGE_ROWS * 3 / 10));

    reclaimAfter(Duration.ofDays(1));

    assertThat(merges).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1,0", "3,1"})
  void rowsAreOnlyReplaced_theTableIsMergedOnceMostOfItIsDead(int copies, int expectedMerges) {
    close();
    rocks = new Rocks(folder, 64 << 20); // With more memory, this table would count as small.
    // Merges of neighbouring runs would drop some of those rows first, if they found the time.
    var hasEnded = new CompletableFuture<Void>();
    rocks.merging.forSmall().execute(hasEnded::join);
    table = RocksTable.open(rocks, folder.resolve("table"));
    reclaimAfter(Duration.ofDays(1));
    for (int copy = 0; copy < copies; copy++) {
      put(SMALL, IntStream.range(0, SMALL_ROWS * 2 / 3), 200);
      put(LARGE, IntStream.range(0, LARGE_ROWS * 2 / 3), LARGE_BYTES);
      flush();
    }

    reclaimAfter(Duration.ofDays(1));

    hasEnded.complete(null);
    assertThat(merges).isEqualTo(expectedMerges);
  }

  @Test
  void moreIsDeletedRightAfterAMerge_theNextWaitsForMinutes() throws IOException {
    clear(LARGE);
    reclaimAfter(Duration.ZERO);
    clear(SMALL);

    reclaimAfter(Duration.ofMinutes(2));
    assertThat(merges).isOne();
    reclaimAfter(Duration.ofMinutes(3));

    assertThat(fileBytes()).isLessThan(filledBytes / 100);
  }

  @Test
  void aSnapshotNeedsTheRows_theMergeWaitsForItButNotForLaterOnes() throws IOException {
    try (Snapshot _ = table.snapshot()) {
      clear(LARGE);
      reclaimAfter(Duration.ofHours(1));
      assertThat(merges).isZero();
    }

    try (Snapshot _ = table.snapshot()) {
      remove(SMALL, IntStream.of(1));
      reclaimAfter(Duration.ofHours(1));
    }

    assertThat(fileBytes()).isLessThan(filledBytes * 55 / 100);
  }

  @Test
  void expiringRowsAreAllDeleted_checkpointsAreCalledForUntilTheirFilesAreGone() {
    for (int row = 0; row < LARGE_ROWS; row++) {
      table.putExpiring(Cursor.join(new byte[] {'r'}, key(row)), bytes(LARGE_BYTES));
      commit();
    }
    flush();
    assertThat(reclaimAfter(Duration.ZERO).expiredBytes()).isZero();

    table.deleteRange(new byte[] {'r'}, new byte[] {'s'});
    commit();

    assertThat(reclaimAfter(Duration.ZERO).expiredBytes()).isGreaterThan(filledBytes / 3);
    table.checkpoint(folder.resolve("first"));
    table.checkpoint(folder.resolve("second"));
    assertThat(reclaimAfter(Duration.ZERO).expiredBytes()).isZero();
    assertThat(merges).isZero();
  }

  @Test
  void theTableIsClosedAsAMergeBegins_itLosesNothing() {
    clear(LARGE);
    var begun = new CompletableFuture<Void>();
    Executor merger =
        merge -> {
          begun.complete(null);
          merge.run();
        };
    table.reclaim(() -> 0, merger, _ -> {});
    begun.join();

    reopen();

    assertThat(rowsIn(SMALL)).hasSize(SMALL_ROWS);
    assertThat(rowsIn(LARGE)).isEmpty();
  }

  @Test
  void aFileIsDamaged_theTableFailsAsDamaged() throws IOException {
    for (Path file : files()) {
      try (var damaged = new RandomAccessFile(file.toFile(), "rw")) {
        damaged.seek(damaged.length() * 3 / 4);
        damaged.write(bytes(100));
      }
    }
    clear(LARGE);

    table.reclaim(() -> 0, Runnable::run, _ -> {});

    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> catchThrowable(this::commit) instanceof DiskException it && it.isDamage());
  }

  private RocksTable.Reclaimed reclaimAfter(Duration time) {
    nowNanos += time.toNanos();
    var report = new CompletableFuture<RocksTable.Reclaimed>();
    Executor merger =
        merge -> {
          merges++;
          merge.run();
        };
    table.reclaim(() -> nowNanos, merger, report::complete);
    return report.join();
  }

  private void reopen() {
    table.close();
    table = RocksTable.open(rocks, folder.resolve("table"));
  }

  private void flush() {
    table.writeBuffers(/* willFlush= */ false);
    table.flush();
  }

  private List<Path> files() throws IOException {
    return Folders.list(folder.resolve("table")).stream()
        .filter(file -> file.toString().endsWith(".sst"))
        .toList();
  }

  private long fileBytes() throws IOException {
    return files().stream().mapToLong(file -> file.toFile().length()).sum();
  }

  private List<Integer> rowsIn(byte[] series) {
    List<Integer> rows = new ArrayList<>();
    table.scan(series, key(0), key(-1), false, (key, _) -> rows.add(ByteBuffer.wrap(key).getInt()));
    return rows;
  }

  private void put(byte[] series, IntStream rows, int valueBytes) {
    for (int row : rows.toArray()) {
      table.putIn(series, key(row), bytes(valueBytes));
      commit();
    }
  }

  private void remove(byte[] series, IntStream rows) {
    rows.forEach(row -> table.putIn(series, key(row), null));
    commit();
  }

  private void clear(byte[] series) {
    table.deleteRangeIn(series, key(0), key(-1));
    commit();
  }

  private void commit() {
    table.commit(table.appliedIndex() + 1);
  }

  private byte[] bytes(int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }

  private static byte[] key(int row) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(row).array();
  }
}
