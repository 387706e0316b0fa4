package io.tenure.kv;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random writes, through buffers so small that they are sealed all the time, against a model. A
 * full buffer goes to the memtables if those are large, and straight into files if they are small.
 */
@ParameterizedClass
@ValueSource(ints = {2 << 20, 128 << 10})
class RocksTableModelTest {
  private static final byte[] LAST_KEY = {-1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1};

  @Parameter int memtableBytes;
  @TempDir Path folder;
  private final Random random = new Random(1);
  private final List<List<Consumer<Table>>> log = new ArrayList<>();
  private Rocks rocks;
  private RocksTable table;

  @BeforeEach
  void open() {
    var smallestBuffers = new BufferBudget(8 << 20, memtableBytes, /* heapBytes= */ 0);
    rocks = new Rocks(folder, 8 << 20, ReplayBudget.forCores(1), smallestBuffers, System::nanoTime);
    table = RocksTable.open(rocks, folder.resolve("table"));
  }

  @AfterEach
  void close() {
    table.close();
    rocks.close();
  }

  @Test
  void rowsAreSpreadOverBuffersAndDisk_everyReadAgreesWithTheModel() {
    var model = new MemoryTable();
    for (int i = 0; i < 3000; i++) {
      commitSomething();
      log.getLast().forEach(write -> write.accept(model));
      model.commit(log.size());
      compareSomething(table, model);
      if (i % 100 == 99) {
        table.checkpoint(folder.resolve("checkpoint-" + i)); // It begins and drops families.
      } else if (i % 100 == 50) {
        byte[] from = loneKey();
        assertThat(snapshotOf(table, from)).isEqualTo(snapshotOf(model, from));
      }
    }
  }

  @Test
  void aReaderKnowsWhatARowWasAtSomeEarlierCommit_itGetsWhatTheRowIsNow() {
    List<byte[]> keys = new ArrayList<>();
    List<byte[]> values = new ArrayList<>();
    for (int i = 0; i < 3000; i++) {
      commitSomething();
      keys.add(loneKey());
      values.add(table.get(keys.getLast()));

      if (i % 300 == 299) {
        // As when a checkpoint is installed: its rows have never been in this table's buffers.
        table.checkpoint(folder.resolve("checkpoint-" + i));
        table.close();
        table = RocksTable.open(rocks, folder.resolve("checkpoint-" + i));
      }

      int earlier = Math.max(0, i - random.nextInt(200));
      assertThat(table.get(keys.get(earlier), values.get(earlier), earlier + 1))
          .isEqualTo(table.get(keys.get(earlier)));
    }
  }

  @Test
  void tableIsOpenedAgain_itIsExactlyAsAtTheCommitThatItNames() {
    while (log.size() < 1000) {
      commitSomething();
    }
    table.close();

    table = RocksTable.open(rocks, folder.resolve("table"));

    assertThat(table.appliedIndex()).isPositive();
    assertMatchesTheLog(table);
  }

  @Test
  void checkpointsAreMadeDuringCommits_eachHoldsAllEarlierOnes_andNoPartOfALater() {
    for (int round = 0; round < 5; round++) {
      commitSomething();
      int before = log.size();
      Path copy = folder.resolve("checkpoint-" + round);
      var made = CompletableFuture.runAsync(() -> table.checkpoint(copy));
      while (!made.isDone() && log.size() < before + 1000) {
        commitSomething();
      }
      made.join();

      try (RocksTable opened = RocksTable.open(rocks, copy)) {
        assertThat(opened.appliedIndex()).isGreaterThanOrEqualTo(before);
        assertMatchesTheLog(opened);
      }
    }
  }

  @Test
  void scansRunAsideDuringCommits_eachSeesOneCommitWhole_andNoneOlderThanItsStart() {
    byte[] series = series();
    List<CompletableFuture<List<Integer>>> scans = new ArrayList<>();
    for (int commit = 0; commit < 1000; commit++) {
      // Each commit moves a window of ten rows on by one. Seven commits fill a buffer.
      table.putIn(series, numbered(commit), new byte[10_000]);
      table.putIn(series, numbered(commit - 10), null);
      table.commit(commit + 1);
      var scan = new CompletableFuture<List<Integer>>();
      scans.add(scan);
      table.readAside(() -> scan.complete(numbersIn(series)));
    }

    for (int commit = 10; commit < scans.size(); commit++) {
      List<Integer> seen = scans.get(commit).join();
      assertThat(seen).hasSize(10).startsWith(seen.getLast() - 9);
      assertThat(seen.getLast()).isGreaterThanOrEqualTo(commit);
    }
  }

  private static byte[] numbered(int number) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }

  private List<Integer> numbersIn(byte[] series) {
    List<Integer> numbers = new ArrayList<>();
    table.scan(
        series,
        numbered(0),
        LAST_KEY,
        false,
        (key, _) -> numbers.add(ByteBuffer.wrap(key).getInt()));
    return numbers;
  }

  private void assertMatchesTheLog(Table actual) {
    var model = new MemoryTable();
    log.subList(0, (int) actual.appliedIndex())
        .forEach(entry -> entry.forEach(write -> write.accept(model)));
    model.commit(actual.appliedIndex());
    for (int i = 0; i < 500; i++) {
      compareSomething(actual, model);
    }
  }

  private void commitSomething() {
    List<Consumer<Table>> entry = new ArrayList<>();
    for (int i = random.nextInt(12); i > 0; i--) {
      entry.add(anyWrite());
    }
    log.add(entry);
    entry.forEach(write -> write.accept(table));
    table.commit(log.size());
  }

  private Consumer<Table> anyWrite() {
    byte[] value = new byte[random.nextInt(500) == 0 ? 200_000 : random.nextInt(3) * 100];
    random.nextBytes(value);
    byte[] lone = loneKey();
    byte[] otherLone = loneKey();
    byte[] series = series();
    byte[] key = key();
    int kind = random.nextInt(100);
    if (kind == 0 && Arrays.compareUnsigned(lone, otherLone) < 0) {
      return target -> target.deleteRange(lone, otherLone);
    }
    byte[] otherKey = key();
    if (kind < 3 && Arrays.compareUnsigned(key, otherKey) < 0) {
      return target -> target.deleteRangeIn(series, key, otherKey);
    }
    if (kind < 25) {
      return target -> target.putExpiring(lone, value);
    }
    return kind < 40
        ? target -> target.put(lone, value)
        : target -> target.putIn(series, key, kind < 60 ? null : value);
  }

  private void compareSomething(Table actual, Table model) {
    byte[] lone = loneKey();
    assertThat(actual.get(lone)).isEqualTo(model.get(lone));
    Glimpse glimpse = actual.glimpse(lone);
    assertThat(glimpse.value()).isEqualTo(glimpse.isKnown() ? model.get(lone) : null);

    byte[] series = series();
    byte[] from = key();
    byte[] other = key();
    byte[] to = Arrays.compareUnsigned(from, other) < 0 ? other : LAST_KEY;
    boolean downwards = random.nextBoolean();
    int most = 1 + random.nextInt(30);
    assertThat(scan(actual, series, from, to, downwards, most))
        .isEqualTo(scan(model, series, from, to, downwards, most));
  }

  private static List<String> snapshotOf(Table table, byte[] from) {
    List<String> rows = new ArrayList<>();
    try (Snapshot snapshot = table.snapshot()) {
      snapshot.scan(
          from,
          (key, value) -> rows.add(HexFormat.of().formatHex(key) + "=" + Arrays.hashCode(value)));
    }
    return rows;
  }

  private static List<String> scan(
      Table table, byte[] series, byte[] from, byte[] to, boolean downwards, int most) {
    List<String> rows = new ArrayList<>();
    table.scan(
        series,
        from,
        to,
        downwards,
        (key, value) ->
            rows.add(HexFormat.of().formatHex(key) + "=" + Arrays.hashCode(value))
                && rows.size() < most);
    return rows;
  }

  private byte[] loneKey() {
    byte[] key = key();
    return ByteBuffer.allocate(1 + key.length).put((byte) 'p').put(key).array();
  }

  /** Some of these have the same telling bytes. */
  private byte[] series() {
    return new byte[] {'s', 0, 0, 0, (byte) random.nextInt(3), (byte) (31 * random.nextInt(3))};
  }

  /** Mostly zeros, so that keys repeat, share long starts, and are prefixes of each other. */
  private byte[] key() {
    byte[] key = new byte[random.nextInt(12)];
    for (int i = 0; i < key.length; i++) {
      key[i] = (byte) (random.nextInt(6) == 0 ? 0x7f + random.nextInt(2) : 0);
    }
    return key;
  }
}
