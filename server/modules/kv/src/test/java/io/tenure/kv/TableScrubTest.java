package io.tenure.kv;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The marked text is random, so that no compression can hide it. */
@Timeout(20)
class TableScrubTest {
  private final String dead = UUID.randomUUID().toString();
  private final String live = UUID.randomUUID().toString();

  @TempDir Path folder;
  private Rocks rocks;
  private RocksTable table;

  @BeforeEach
  void open() {
    rocks = new Rocks(folder, 64 << 20);
    table = RocksTable.open(rocks, folder.resolve("table"));
    table.put(bytes("live"), bytes(live));
  }

  @AfterEach
  void close() {
    table.close();
    rocks.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"replaced", "deleted key", "cleared series", "expired", "replaced expiring"})
  void aDeadRowIsInAFile_itIsInNoneAfterTheScrub(String how) throws Exception {
    switch (how) {
      case "replaced" -> table.put(bytes("row"), bytes(dead));
      // As its file's last key, it is in the manifest too.
      case "deleted key" -> table.put(bytes("z" + dead), bytes("value"));
      case "cleared series" -> table.putIn(bytes("series"), bytes(dead), bytes("value"));
      default -> table.putExpiring(bytes("r1"), bytes(dead));
    }
    table.putExpiring(bytes("r2"), bytes("later"));
    commit();
    table.flushWithBuffers();
    switch (how) {
      case "replaced" -> table.put(bytes("row"), bytes("new"));
      case "deleted key" -> table.put(table.newRow().add(bytes("z" + dead)));
      case "cleared series" -> table.deleteRangeIn(bytes("series"), bytes("0"), bytes("z"));
      case "expired" -> table.deleteRange(bytes("r0"), bytes("r2"));
      default -> table.put(bytes("r1"), bytes("new"));
    }
    commit();
    table.flushWithBuffers();
    assertThat(filesWith(dead)).isNotEmpty();

    finish(table.beginScrub());

    assertThat(filesWith(dead)).isEmpty();
    table.close();
    table = RocksTable.open(rocks, folder.resolve("table"));
    assertThat(table.get(bytes("live"))).isEqualTo(bytes(live));
    assertThat(table.get(bytes("r2"))).isEqualTo(bytes("later"));
    assertThat(table.appliedIndex()).isEqualTo(2);
  }

  @Test
  void anOlderSnapshotIsOpen_theScrubWaitsForIt_butNotForALaterOne() throws Exception {
    table.put(bytes("row"), bytes(dead));
    commit();
    Snapshot older = table.snapshot();
    table.put(bytes("row"), bytes("new"));
    commit();
    TableScrub scrub = table.beginScrub();

    assertThat(scrub.tryToFinish()).isFalse();
    assertThat(older.get(bytes("row"))).isEqualTo(bytes(dead));
    older.close();
    try (Snapshot _ = table.snapshot()) {
      finish(scrub);
      assertThat(filesWith(dead)).isEmpty();
    }
  }

  /** So many rows at once become a sorted run, which RocksDB puts into its last level. */
  @Test
  void expiredRowsLieInSeveralLevels_theyAreGoneToo() throws Exception {
    for (int write = 0; write < 3; write++) {
      for (int row = 0; row < 20_000; row++) {
        table.putExpiring(bytes("r%d-%05d".formatted(write, row)), bytes(write == 0 ? dead : live));
      }
      commit();
      table.flushWithBuffers();
    }
    table.deleteRange(bytes("r0"), bytes("r1"));
    commit();
    assertThat(filesWith(dead)).isNotEmpty();

    finish(table.beginScrub());

    assertThat(filesWith(dead)).isEmpty();
    assertThat(table.get(bytes("r2-00007"))).isEqualTo(bytes(live));
  }

  /** Empty files stand in for those that a flush has begun, and they get their rows later. */
  @Test
  void aFileIsListedBeforeTheTableHasIt_itIsMergedToo() throws Exception {
    table.putExpiring(bytes("r1"), bytes(live));
    commit();
    table.flushWithBuffers();
    Path files = folder.resolve("table");
    List<Path> begun =
        IntStream.range(1, 40)
            .mapToObj(it -> files.resolve("%06d.sst".formatted(it)))
            .filter(Files::notExists)
            .toList();
    for (Path file : begun) {
      Files.createFile(file);
    }
    TableScrub scrub = table.beginScrub();

    assertThat(scrub.tryToFinish()).isFalse();
    begun.stream().map(Path::toFile).filter(it -> it.length() == 0).forEach(File::delete);
    assertThat(begun).anyMatch(Files::exists);

    finish(scrub);
    assertThat(begun).noneMatch(Files::exists);
    assertThat(table.get(bytes("r1"))).isEqualTo(bytes(live));
  }

  private void commit() {
    table.commit(table.appliedIndex() + 1);
  }

  private static void finish(TableScrub scrub) throws IOException, InterruptedException {
    while (!scrub.tryToFinish()) {
      Thread.sleep(20);
    }
  }

  private List<Path> filesWith(String text) throws IOException {
    List<Path> found = new ArrayList<>();
    for (Path file : Folders.list(folder.resolve("table"))) {
      try {
        if (Files.readString(file, ISO_8859_1).contains(text)) {
          found.add(file);
        }
      } catch (NoSuchFileException _) {
        // RocksDB has just deleted it.
      }
    }
    return found;
  }

  private static byte[] bytes(String text) {
    return text.getBytes(ISO_8859_1);
  }
}
