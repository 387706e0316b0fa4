package io.tenure.kv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The keys a, b, c and d stand alone, and are in a series too, all committed at index 1. */
class RocksTableTest {
  private static final byte[] SERIES = bytes("series");

  @TempDir Path folder;
  private Rocks rocks;
  private RocksTable table;

  @BeforeEach
  void fill() {
    rocks = new Rocks(folder, 8 << 20);
    table = RocksTable.open(rocks, folder.resolve("table"));
    for (String key : List.of("a", "b", "c", "d")) {
      table.put(bytes(key), bytes("old"));
      table.putIn(SERIES, bytes(key), bytes("old"));
    }
    table.commit(1);
  }

  @AfterEach
  void close() {
    table.close();
    rocks.close();
  }

  @Test
  void aRowIsKnownAsOfAnIndex_theFilesAreReadOnlyIfTheyAreNewer() {
    table.put(bytes("b"), bytes("new"));
    table.commit(2);
    table.flushWithBuffers();

    assertThat(table.get(bytes("a"), bytes("believed"), 2)).isEqualTo(bytes("believed"));
    assertThat(table.get(bytes("b"), bytes("old"), 1)).isEqualTo(bytes("new"));
  }

  @Test
  void writesAreStaged_noReadSeesThemBeforeTheCommit() {
    table.put(bytes("a"), bytes("new"));
    table.putIn(SERIES, bytes("b"), null);
    assertThat(keys("a", "c", false, 9)).containsExactly("a", "b");
    assertThat(table.get(bytes("a"))).isEqualTo(bytes("old"));

    table.commit(5);

    assertThat(table.get(bytes("a"))).isEqualTo(bytes("new"));
    assertThat(keys("a", "c", false, 9)).containsExactly("a");
    assertThat(table.appliedIndex()).isEqualTo(5);
  }

  @Test
  void noTableIsMergedForItsAgeAlone() throws IOException {
    Path latest;
    try (var files = Files.list(folder.resolve("table"))) {
      latest = files.filter(it -> it.toString().contains("OPTIONS-")).sorted().toList().getLast();
    }

    assertThat(Files.readString(latest).split("\\[CFOptions"))
        .filteredOn(family -> family.contains("kCompactionStyleUniversal"))
        .isNotEmpty()
        .allSatisfy(
            family -> assertThat(family).contains(" periodic_compaction_seconds=0\n", " ttl=0\n"));
  }

  @Test
  void rangesOfASeriesAreDeletedTogether_exactlyTheirRowsGo_inWhateverOrderTheyOverlap() {
    "efghijkl".chars().forEach(c -> table.putIn(SERIES, new byte[] {(byte) c}, bytes("old")));
    for (String range : List.of("jk", "cf", "bd", "de", "hi", "hi")) {
      table.deleteRangeIn(SERIES, bytes(range.substring(0, 1)), bytes(range.substring(1)));
    }
    table.putIn(SERIES, bytes("d"), bytes("new"));
    table.deleteRangeIn(SERIES, bytes("l"), bytes("m"));
    table.commit(2);

    assertThat(keys("a", "z", false, 99)).containsExactly("a", "d", "f", "g", "i", "k");
  }

  @Test
  void scanning_includesFrom_excludesTo_andStopsWhenAsked() {
    assertThat(keys("b", "d", false, 9)).containsExactly("b", "c");
    assertThat(keys("b", "d", true, 9)).containsExactly("c", "b");
    assertThat(keys("a", "z", true, 1)).containsExactly("d");
    assertThat(keys("d", "b", false, 9)).isEmpty();
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void scanAsideIsStuck_commitsGoOn() {
    var isScanning = new CompletableFuture<Void>();
    var mayGoOn = new CompletableFuture<Boolean>();
    table.readAside(
        () ->
            table.scan(
                SERIES,
                bytes("a"),
                bytes("z"),
                false,
                (_, _) -> isScanning.complete(null) && mayGoOn.join()));
    isScanning.join();

    table.put(bytes("a"), bytes("new"));
    table.commit(2);

    assertThat(table.get(bytes("a"))).isEqualTo(bytes("new"));
    mayGoOn.complete(false);
  }

  @Test
  void readAsideFails_theOwnerHearsOfIt_andNoneRunsAfterTheStop() {
    var asides = new Asides(Runnable::run);
    DiskException failure = DiskException.damaged("a block");
    asides.start(
        () -> {
          throw failure;
        });
    asides.stop();
    asides.start(() -> fail("it ran"));

    assertThatThrownBy(asides::throwIfAnyFailed).isSameAs(failure);
  }

  @Test
  void keysAreReserved_noCallReachesThem() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> table.scan(new byte[1], bytes(""), bytes("z"), false, (_, _) -> true));
    assertThatIllegalArgumentException().isThrownBy(() -> table.put(new byte[] {0, 1}, bytes("")));

    table.deleteRange(bytes(""), bytes("c"));
    table.deleteRange(bytes("z"), bytes("a"));
    table.commit(2);

    assertThat(table.get(bytes("b"))).isNull();
    assertThat(table.get(bytes("c"))).isNotNull();
    assertThat(table.get(RocksTable.FORMAT_KEY)).isNotNull();
  }

  @Test
  void checkpointIsMade_itHoldsTheCommitsSoFar_andNothingStaged() {
    table.put(bytes("e"), bytes("staged"));
    table.checkpoint(folder.resolve("checkpoint"));
    table.commit(2);

    assertThat(RocksTable.verify(rocks, folder.resolve("checkpoint"))).isEqualTo(1);
    try (RocksTable copy = RocksTable.open(rocks, folder.resolve("checkpoint"))) {
      assertThat(copy.get(bytes("d"))).isNotNull();
      assertThat(copy.get(bytes("e"))).isNull();
    }
  }

  @Test
  void formatIsUnknown_theTableIsRefused_butNotCalledDamaged() {
    table.close();
    try (Database database = rocks.openTable(folder.resolve("table"))) {
      var rows = new WriteBuffer();
      rows.add(
          RocksTable.FORMAT_KEY, new byte[0], ByteBuffer.allocate(Long.BYTES).putLong(99).array());
      database.write(rows);
    }

    assertThatExceptionOfType(DiskException.class)
        .isThrownBy(() -> RocksTable.open(rocks, folder.resolve("table")))
        .withMessageContaining("has format 99")
        .matches(refusal -> !refusal.isDamage());
  }

  @Test
  void aSnapshot_hasExactlyTheRowsOfItsCommitWhateverFollows() {
    List<Snapshot> snapshots = new ArrayList<>();
    for (int index = 2; index < 40; index++) {
      table.put(bytes("a"), bytes("at " + index));
      table.put(bytes("filler"), new byte[index * 4000]);
      table.deleteRangeIn(SERIES, bytes("b"), bytes("z"));
      table.commit(index);
      snapshots.add(table.snapshot());
    }
    table.checkpoint(folder.resolve("checkpoint"));

    for (int i = 0; i < snapshots.size(); i++) {
      Map<String, String> rows = new HashMap<>();
      snapshots
          .get(i)
          .scan(
              new byte[0],
              (key, value) -> rows.put(new String(key, UTF_8), new String(value, UTF_8)) == null);
      assertThat(rows.keySet()).containsExactlyInAnyOrder("a", "b", "c", "d", "filler", "seriesa");
      assertThat(rows.get("a")).isEqualTo("at " + (i + 2));
    }
    snapshots.getFirst().close();
    assertThat(snapshots.getFirst().scan(new byte[0], (_, _) -> true)).isFalse();
  }

  private List<String> keys(String from, String to, boolean downwards, int most) {
    List<String> keys = new ArrayList<>();
    table.scan(
        SERIES,
        bytes(from),
        bytes(to),
        downwards,
        (key, _) -> keys.add(new String(key, UTF_8)) && keys.size() < most);
    return keys;
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
