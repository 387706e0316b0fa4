package io.tenure.store.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.kv.MemoryTable;
import io.tenure.legacy.ProtoCommit;
import io.tenure.loop.ManualLoop;
import io.tenure.store.shard.alarms.AlarmSearches;
import io.tenure.store.shard.alarms.OutboxSweep;
import io.tenure.store.shard.leases.Leases;
import io.tenure.store.shard.moves.ObjectReader;
import io.tenure.store.shard.rows.Rows;
import io.tenure.store.shard.state.AlarmIndex;
import io.tenure.wire.Entry;
import io.tenure.wire.ExportPage;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Lease;
import io.tenure.wire.ListNames;
import io.tenure.wire.Load;
import io.tenure.wire.Page;
import io.tenure.wire.Question;
import io.tenure.wire.StateKeys;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each kind of scan in a shard meets a hundred times as many deleted rows as one slice passes. */
class LongPastTest {
  private static final String OBJECT = "test/object";
  private static final int ROWS = 1000;
  private static final List<Integer> KEPT = List.of(400, 401, 700);

  private final LoneShard shard = new LoneShard(Duration.ofHours(1));
  private final MemoryTable table = shard.table;
  private final Queue<Runnable> reads = new ArrayDeque<>();
  private final List<String> woken = new ArrayList<>();

  @BeforeEach
  void open() {
    table.cutScansAfter(ROWS / 100);
    shard.openTenancy(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void load_eachPageSaysHowFarItHasGot_andTogetherTheyHaveEveryRow(boolean downwards) {
    removeMostRows();
    Load.Builder load = Load.newBuilder().setFrom(key(0)).setTo(key(ROWS)).setLimit(ROWS);
    Question.Builder question = Question.newBuilder().setObject(OBJECT).setMinIndex(1);
    List<ByteString> found = new ArrayList<>();
    int pages = 0;
    for (load.setDownwards(downwards); isBelow(load.getFrom(), load.getTo()); pages++) {
      Page page = shard.ask(question.setLoad(load)).getPage();
      // A host takes this flag on an empty page for an entry that is too large, and gets no
      // further.
      assertThat(page.getIsCutShort()).isFalse();
      page.getEntriesList().stream().map(Entry::getKey).forEach(found::add);
      load = downwards ? load.setTo(page.getFrom()) : load.setFrom(page.getTo());
    }

    assertThat(pages).isBetween(100, 101);
    assertThat(downwards ? found.reversed() : found)
        .isEqualTo(KEPT.stream().map(LongPastTest::key).toList());
  }

  @Test
  void exportAndMove_takeManyPages_andLoseNoRow() {
    removeMostRows();

    List<ExportPage> exported = shard.export();
    List<ObjectReader.RowPage> moved = new ArrayList<>();
    var reader = new ObjectReader(table, table.snapshot(), OBJECT, /* erasures= */ 0);
    for (byte[] from = {}; from != null; from = moved.getLast().next()) {
      moved.add(reader.read(from, 0));
    }

    assertThat(exported).hasSize(100);
    assertThat(moved).hasSize(100);
    assertThat(moved.stream().flatMap(page -> page.contents().getRowsList().stream()).toList())
        .hasSameSizeAs(KEPT)
        .isEqualTo(
            exported.stream()
                .flatMap(page -> page.getPiecesList().stream())
                .flatMap(piece -> piece.getRowsList().stream())
                .toList());
  }

  @Test
  void listingIsAskedForAgainAndAgain_itIsReadAndAnsweredOnce_inFull() {
    Question.Builder listing = deleteMostNames();

    for (int repeat = 0; repeat < 50; repeat++) {
      shard.put(listing);
      shard.put(listing);
      runWaitingReads();
    }
    int furtherReads = 0;
    while (!reads.isEmpty()) {
      furtherReads += runWaitingReads();
    }

    assertThat(furtherReads).isEqualTo(50);
    assertThat(shard.answers()).hasSize(1);
    assertThat(shard.answers().getFirst().getNames().getObjectsList())
        .containsExactly("test/0400", "test/0401", "test/0700");
  }

  @Test
  void listingIsNoLongerAskedFor_itsScanEnds() {
    shard.put(deleteMostNames());
    runWaitingReads();

    shard.pass(Duration.ofSeconds(4));
    runWaitingReads();

    assertThat(reads).isEmpty();
    assertThat(shard.answers()).isEmpty();
  }

  @Test
  void aSliceIsDropped_theNextRepeatGoesOnFromThere() {
    Question.Builder listing = deleteMostNames();
    shard.put(listing);
    for (int slice = 0; slice < 99; slice++) {
      runWaitingReads();
    }
    reads.clear();

    shard.put(listing);
    runWaitingReads();

    assertThat(shard.answers().getFirst().getNames().getObjectsList()).hasSameSizeAs(KEPT);
  }

  @Test
  void everySliceOfTheAlarmsTakesSeconds_aRecentAlarmDoesNotWaitForThePast_andNoOldOneIsMissed() {
    long nowMillis = shard.loop.wallMillis();
    fillAlarmIndexFrom(nowMillis - 3_600_000);
    table.putIn(Rows.alarms(), AlarmIndex.position(nowMillis, "recent"), new byte[1]);
    table.commit(table.appliedIndex() + 1);
    // The shard's own scheduler is not to search as well.
    var loop = new ManualLoop();
    loop.jumpWallClock(nowMillis - loop.wallMillis());
    var searches =
        new AlarmSearches(loop, table, new AlarmIndex(table), new LongLine(), new LongLine());

    for (int slice = 0; slice < 101; slice++) {
      searches.advance();
      loop.runFor(3000);
      searches.advance();
      runWaitingReads();
      loop.runFor(0);
      if (slice == 1) {
        assertThat(woken).containsExactly("recent");
      }
    }

    assertThat(woken).containsExactly("recent", "test/0400", "test/0401", "test/0700");
  }

  @Test
  void outboxesLieAmongDeletedAlarmsOfTheFuture_theSweepFindsThem() {
    long farMillis = shard.loop.wallMillis() + Duration.ofDays(1).toMillis();
    for (int row : KEPT) {
      Lease lease = Lease.newBuilder().setOutboxMillis(farMillis + row).build();
      table.put(Rows.lease(name(row)), lease.toByteArray());
    }
    fillAlarmIndexFrom(farMillis);
    var index = new AlarmIndex(table);
    var _ = index.takeLowerBound();
    index.lowerBoundTo(AlarmIndex.position(farMillis, ""));
    var sweep = new OutboxSweep(shard.loop, table, index, new Leases(table, () -> 1 << 20));

    for (int slice = 0; slice < 100; slice++) {
      sweep.tick(woken::addAll);
      runWaitingReads();
    }

    assertThat(woken).containsExactly("test/0400", "test/0401", "test/0700");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 60})
  void manyAlarmsLieInTheFuture_aLateOutboxIsWokenSoon_andAgain(int minutes) {
    long soonMillis = shard.loop.wallMillis() + Duration.ofMinutes(30).toMillis();
    long farMillis = shard.loop.wallMillis() + Duration.ofMinutes(minutes).toMillis();
    for (int row = 0; row < 10 * ROWS; row++) {
      table.putIn(Rows.alarms(), AlarmIndex.position(soonMillis, name(row)), new byte[1]);
    }
    Lease lease = Lease.newBuilder().setOutboxMillis(farMillis).build();
    table.put(Rows.lease(OBJECT), lease.toByteArray());
    var index = new AlarmIndex(table);
    index.adopt(OBJECT, lease);
    table.commit(table.appliedIndex() + 1);
    table.readAsideOn(reads::add);
    var _ = index.takeLowerBound();
    index.lowerBoundTo(AlarmIndex.position(Math.min(soonMillis, farMillis), ""));
    var sweep = new OutboxSweep(shard.loop, table, index, new Leases(table, () -> 1 << 20));

    for (int tick = 0; tick < 30; tick++) {
      sweep.tick(woken::addAll);
      runWaitingReads();
      shard.loop.runFor(100);
    }

    assertThat(woken).containsExactly(OBJECT, OBJECT);
  }

  @Test
  void anOpaqueKeyMayHaveAMarkOnDisk_itIsReadAside_andThenFound() {
    String key =
        IntStream.range(0, 100)
            .mapToObj(number -> "opaque-" + number)
            .filter(it -> !table.isKnownToLack(Rows.keyMark(OBJECT, it)))
            .findFirst()
            .orElseThrow();
    KeyRecord.Builder record = KeyRecord.newBuilder().setKey(key).setStatus(Status.OK);
    shard.write(OBJECT, ProtoCommit.newBuilder().setKey(record));
    table.readAsideOn(reads::add);

    shard.put(Question.newBuilder().setObject(OBJECT).setMinIndex(1).setFindKey(key));
    assertThat(shard.answers()).isEmpty();
    runWaitingReads();

    assertThat(shard.answers().getFirst().getKey().getRecord().getStatus()).isEqualTo(Status.OK);
  }

  private void removeMostRows() {
    ProtoCommit.Builder commit = ProtoCommit.newBuilder();
    for (int row = 0; row < ROWS; row++) {
      Entry.Builder write = commit.addWritesBuilder().setKey(key(row));
      if (KEPT.contains(row)) {
        write.setValue(ByteString.copyFromUtf8("kept"));
      }
    }
    shard.write(OBJECT, commit);
  }

  private Question.Builder deleteMostNames() {
    for (int row = 0; row < ROWS; row++) {
      table.putIn(Rows.names(), name(row).getBytes(UTF_8), valueOf(row));
    }
    table.commit(table.appliedIndex() + 1);
    table.readAsideOn(reads::add);
    return Question.newBuilder().setMinIndex(1).setListNames(ListNames.newBuilder().setLimit(10));
  }

  private void fillAlarmIndexFrom(long millis) {
    for (int row = 0; row < ROWS; row++) {
      table.putIn(Rows.alarms(), AlarmIndex.position(millis + row, name(row)), valueOf(row));
    }
    table.commit(table.appliedIndex() + 1);
    table.readAsideOn(reads::add);
  }

  private int runWaitingReads() {
    int waiting = reads.size();
    for (int i = 0; i < waiting; i++) {
      reads.remove().run();
    }
    shard.loop.runFor(0);
    return waiting;
  }

  private static byte[] valueOf(int row) {
    return KEPT.contains(row) ? new byte[1] : null;
  }

  private static String name(int row) {
    return "test/%04d".formatted(row);
  }

  private static ByteString key(int row) {
    return StateKeys.LAZY.concat(ByteString.copyFromUtf8(name(row)));
  }

  private static boolean isBelow(ByteString key, ByteString other) {
    return ByteString.unsignedLexicographicalComparator().compare(key, other) < 0;
  }

  private final class LongLine implements AlarmSearches.Line {
    @Override
    public int room() {
      return ROWS;
    }

    @Override
    public Predicate<String> alreadyFound() {
      return woken::contains;
    }

    @Override
    public void add(List<String> objects) {
      woken.addAll(objects);
    }
  }
}
