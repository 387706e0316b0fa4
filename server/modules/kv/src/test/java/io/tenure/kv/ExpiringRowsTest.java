package io.tenure.kv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Each commit adds a step of rows, and deletes the step that has just left the window. */
class ExpiringRowsTest {
  private static final int ROWS_PER_STEP = 100;
  private static final int VALUE_BYTES = 1_000;
  private static final int STEP_BYTES = ROWS_PER_STEP * VALUE_BYTES;
  private static final int WINDOW_STEPS = 16;

  @TempDir Path folder;
  private Rocks rocks;
  private RocksTable table;

  @BeforeEach
  void open() {
    rocks = new Rocks(folder, 8 << 20);
    table = RocksTable.open(rocks, folder.resolve("table"));
  }

  @AfterEach
  void close() {
    table.close();
    rocks.close();
  }

  @Test
  void threeWindowsPass_theFilesStayNearOneWindowsSize_andNoRowIsWrittenTwice() throws IOException {
    Map<Path, Long> everWritten = new HashMap<>();
    for (int step = 1; step <= 3 * WINDOW_STEPS; step++) {
      commitStep();
      Path checkpoint = checkpoint();

      long bytes = 0;
      for (Path file : dataFilesIn(checkpoint)) {
        everWritten.put(file.getFileName(), Files.size(file));
        bytes += Files.size(file);
      }
      assertThat(bytes).isLessThan(WINDOW_STEPS * STEP_BYTES * 3L / 2);
    }

    assertThat(everWritten.values().stream().mapToLong(bytes -> bytes).sum())
        .isLessThan(3L * WINDOW_STEPS * STEP_BYTES * 5 / 4);
    assertHoldsExactlyItsWindow(table);
  }

  @Test
  void familiesComeAndGo_everyCheckpointHoldsExactlyItsWindow() {
    for (int step = 1; step <= 2 * WINDOW_STEPS; step++) {
      commitStep();
      Path checkpoint = checkpoint();

      assertThat(RocksTable.verify(rocks, checkpoint)).isEqualTo(step);
      try (RocksTable copy = RocksTable.open(rocks, checkpoint)) {
        assertHoldsExactlyItsWindow(copy);
      }
    }
  }

  @Test
  void theProcessDiesAfterADrop_theFilesHoldTheWindowOfTheCommitThatTheyName() throws IOException {
    for (int round = 0; round < 8; round++) {
      // Commits during the checkpoint empty families whose deletion its flush does not cover.
      commitStep();
      Path checkpoint = folder.resolve("checkpoint-" + round);
      var made = CompletableFuture.runAsync(() -> table.checkpoint(checkpoint));
      for (int step = 0; step < WINDOW_STEPS + 3 && !made.isDone(); step++) {
        commitStep();
      }
      made.join();

      try (RocksTable survivor = RocksTable.open(rocks, copyOfFiles("crash-" + round))) {
        assertHoldsExactlyItsWindow(survivor);
      }
    }
  }

  @Test
  void aSnapshotOutlivesItsRows_itStillHasThem_andTheirFilesGoOnceItIsClosed() throws IOException {
    for (int step = 1; step <= WINDOW_STEPS; step++) {
      commitStep();
      checkpoint();
    }
    List<byte[]> keys = new ArrayList<>();
    try (Snapshot snapshot = table.snapshot()) {
      for (int step = 1; step <= WINDOW_STEPS + 2; step++) {
        commitStep();
        checkpoint();
      }
      snapshot.scan(new byte[0], (key, _) -> keys.add(key));
    }

    assertThat(keys)
        .containsExactlyElementsOf(
            IntStream.range(0, WINDOW_STEPS * ROWS_PER_STEP)
                .mapToObj(i -> key(1 + i / ROWS_PER_STEP, i % ROWS_PER_STEP))
                .toList());
    commitStep();
    checkpoint();
    commitStep();
    assertThat(dataFilesIn(checkpoint()).stream().mapToLong(file -> file.toFile().length()).sum())
        .isLessThan(WINDOW_STEPS * STEP_BYTES * 3L / 2);
  }

  @Test
  void aRowIsPutBothWays_theLastPutCounts_afterOpeningAgainToo() {
    byte[] key = key(1, 0);
    for (int version = 1; version <= 5; version++) {
      byte[] value = {(byte) version};
      if (version == 2 || version == 5) {
        table.put(key, value);
      } else {
        table.putExpiring(key, value);
      }
      table.commit(version);
      checkpoint();
      table.close();
      table = RocksTable.open(rocks, folder.resolve("table"));

      assertThat(table.get(key)).isEqualTo(value);
    }
  }

  @Test
  void aTableHasOnlyTheDefaultFamily_itsRowsAreFoundAndExpire() throws RocksDBException {
    Path old = folder.resolve("old");
    try (Options options = new Options();
        RocksDB db = RocksDB.open(options.setCreateIfMissing(true), old.toString())) {
      db.put(RocksTable.FORMAT_KEY, ByteBuffer.allocate(Long.BYTES).putLong(3).array());
      db.put(key(1, ROWS_PER_STEP), new byte[] {1});
    }
    table.close();
    table = RocksTable.open(rocks, old);

    IntStream.range(0, WINDOW_STEPS).forEach(_ -> commitStep());
    checkpoint();
    assertThat(table.get(key(1, ROWS_PER_STEP))).containsExactly(1);
    commitStep();
    checkpoint();
    assertThat(table.get(key(1, ROWS_PER_STEP))).isNull();
  }

  @Test
  void aFileOfExpiringRowsIsDamaged_itsCheckpointIsRefused() throws IOException {
    commitStep();
    Path checkpoint = checkpoint();
    Path largest =
        dataFilesIn(checkpoint).stream()
            .max(Comparator.comparingLong(file -> file.toFile().length()))
            .orElseThrow();
    byte[] bytes = Files.readAllBytes(largest);
    bytes[STEP_BYTES / 2] ^= 1;
    Files.delete(largest);
    Files.write(largest, bytes);

    assertThatExceptionOfType(DiskException.class)
        .isThrownBy(() -> RocksTable.verify(rocks, checkpoint))
        .matches(DiskException::isDamage);
  }

  private void commitStep() {
    long step = table.appliedIndex() + 1;
    for (int row = 0; row < ROWS_PER_STEP; row++) {
      table.putExpiring(key(step, row), value(step, row));
    }
    if (step > WINDOW_STEPS) {
      table.deleteRange(key(step - WINDOW_STEPS, 0), key(step - WINDOW_STEPS + 1, 0));
    }
    table.commit(step);
  }

  private Path checkpoint() {
    Path checkpoint = folder.resolve("checkpoint-" + table.appliedIndex());
    table.checkpoint(checkpoint);
    return checkpoint;
  }

  /** What a crash would leave. A flush may go on meanwhile, so it tries until nothing changed. */
  private Path copyOfFiles(String name) throws IOException {
    Path live = folder.resolve("table");
    Path copy = folder.resolve(name);
    while (true) {
      Folders.delete(copy);
      Folders.create(copy);
      List<String> before = namesAndSizesIn(live);
      try {
        for (Path file : Folders.list(live)) {
          Files.copy(file, copy.resolve(file.getFileName()));
        }
      } catch (NoSuchFileException _) {
        continue;
      }
      if (namesAndSizesIn(live).equals(before)) {
        return copy;
      }
    }
  }

  private static List<String> namesAndSizesIn(Path folder) throws IOException {
    return Folders.list(folder).stream().map(file -> file + " " + file.toFile().length()).toList();
  }

  private static List<Path> dataFilesIn(Path folder) throws IOException {
    return Folders.list(folder).stream().filter(file -> file.toString().endsWith(".sst")).toList();
  }

  private static void assertHoldsExactlyItsWindow(Table table) {
    long last = table.appliedIndex();
    for (long step = 1; step <= last + 1; step++) {
      boolean isInWindow = step <= last && step > last - WINDOW_STEPS;
      for (int row : new int[] {0, ROWS_PER_STEP / 2, ROWS_PER_STEP - 1}) {
        assertThat(table.get(key(step, row)))
            .as("step %d at commit %d", step, last)
            .isEqualTo(isInWindow ? value(step, row) : null);
      }
    }
  }

  private static byte[] key(long step, int row) {
    return ByteBuffer.allocate(13).put((byte) 'r').putLong(step).putInt(row).array();
  }

  private static byte[] value(long step, int row) {
    byte[] value = new byte[VALUE_BYTES];
    new Random(step * ROWS_PER_STEP + row).nextBytes(value);
    return value;
  }
}
