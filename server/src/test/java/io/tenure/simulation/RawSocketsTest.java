package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tenure.api.Json;
import io.tenure.edge.Client;
import io.tenure.edge.Invocation;
import io.tenure.simulation.Switchboard.Records;
import io.tenure.wire.Batch;
import io.tenure.wire.Call;
import io.tenure.wire.CallerInfo;
import io.tenure.wire.Events;
import io.tenure.wire.Formats;
import io.tenure.wire.Methods;
import io.tenure.wire.Operations;
import io.tenure.wire.RawCalls;
import io.tenure.wire.Reply;
import io.tenure.wire.RestorePiece;
import io.tenure.wire.RestoreRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Raw sockets: messages apply once and in order, and a socket that misses anything closes. */
class RawSocketsTest {
  private static final String BOARD = "switchboard/x";
  private static final String KEEPING = "keeping/x";

  private final Workbench bench = new Workbench(1, Switchboard.class, Switchboard.Keeping.class);

  /** The tests with one fault each give a message half a second. The storm has its own networks. */
  @BeforeEach
  void calmTheNetwork() {
    bench.cluster.network.hasHiccups = false;
  }

  @Test
  void underAnyFaults_messagesApplyOnceAndInOrder_andNoSocketHasAGap() {
    long seeds = Long.getLong("seeds", 60);
    long survivors =
        LongStream.rangeClosed(1, seeds)
            .parallel()
            .map(
                seed -> {
                  long[] count = {0};
                  assertThatCode(() -> count[0] = storm(seed))
                      .as("seed %d", seed)
                      .doesNotThrowAnyException();
                  return count[0];
                })
            .sum();

    assertThat(survivors).isGreaterThan(seeds);
  }

  /** Returns how many sockets are open at the end. */
  private static long storm(long seed) {
    var bench = new Workbench(seed, Switchboard.class, Switchboard.Keeping.class);
    World world = bench.world;
    String board = seed % 5 == 0 ? KEEPING : BOARD;
    String kinds = world.pick(List.of("wwwe", "wwwwwbbbbeeex", "be"));
    var nemesis = new Nemesis(world, bench.cluster);
    nemesis.strikeEvery(2000);
    List<RawGuest> guests = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      SimNode edge = world.pick(bench.cluster.edges);
      List<RawGuest> open = guests.stream().filter(RawGuest::isOpen).toList();
      if (edge.isRunning() && (open.isEmpty() || world.chance(0.15))) {
        guests.add(new RawGuest(bench.cluster, edge, board));
      } else if (world.chance(0.05)) {
        bench.send("switchboard/other", "relay", Map.of("to", "x", "text", "r" + i), "", _ -> {});
      } else if (!open.isEmpty() && world.chance(0.03)) {
        world.pick(open).close(new RawCalls.Closing(4000, "bye"));
      } else if (!open.isEmpty()) {
        RawGuest sender = world.pick(open);
        for (int burst = world.random.nextInt(3); burst >= 0; burst--) {
          sender.send(
              "%s%d.%d".formatted(kinds.charAt(world.random.nextInt(kinds.length())), i, burst));
        }
      }
      world.runFor(world.random.nextInt(300));
    }
    nemesis.mendAll();
    world.runFor(25_000);
    check(guests, recordsOnceAtRest(bench, board));
    return guests.stream().filter(RawGuest::isOpen).count();
  }

  /** An object whose edges have gone hears of its sockets only some time after it is next used. */
  private static Records recordsOnceAtRest(Workbench bench, String board) {
    bench.insist(board, "records", Map.of());
    bench.world.runFor(15_000);
    String json = bench.insist(board, "records", Map.of()).value().toStringUtf8();
    return Json.parse(json).as(Records.class);
  }

  private static void check(List<RawGuest> guests, Records records) {
    List<String> savedWords = records.saved().stream().map(it -> it.split(" ", 2)[0]).toList();
    Set<String> real = new HashSet<>(records.saved());
    guests.forEach(
        it -> it.received.stream().filter(text -> text.startsWith("b")).forEach(real::add));
    assertThat(savedWords).doesNotHaveDuplicates();
    for (RawGuest guest : guests) {
      checkSent(guest, savedWords);
      checkReceived(guest, real);
      String id = guest.seat.id();
      assertThat(records.open().contains(id)).as("%s is listed", id).isEqualTo(guest.isOpen());
      if (guest.isAdmitted && !guest.isOpen()) {
        assertThat(records.closes().get(id)).as("the one close of %s", id).isPositive();
      }
    }
  }

  private static void checkSent(RawGuest guest, List<String> savedWords) {
    List<String> writes =
        guest.sent.stream()
            .takeWhile(it -> !it.startsWith("x"))
            .filter(it -> it.startsWith("w"))
            .toList();
    List<String> applied = savedWords.stream().filter(guest.sent::contains).toList();
    assertThat(applied.size()).isLessThanOrEqualTo(writes.size());
    assertThat(applied).isEqualTo(guest.isOpen() ? writes : writes.subList(0, applied.size()));
    // Every message is answered, to its sender too.
    List<String> answered = guest.words().stream().filter(guest.sent::contains).toList();
    assertThat(answered)
        .isEqualTo(guest.isOpen() ? guest.sent : guest.sent.subList(0, answered.size()));
  }

  private static void checkReceived(RawGuest guest, Set<String> real) {
    List<String> broadcasts = guest.received.stream().filter(it -> !it.startsWith("e")).toList();
    assertThat(broadcasts).doesNotHaveDuplicates().isSubsetOf(real);
    assertThat(broadcasts.stream().map(RawSocketsTest::placeOf).toList()).isSorted();
    long reached = broadcasts.isEmpty() ? 0 : placeOf(broadcasts.getLast());
    for (String message : real) {
      if (message.contains(guest.seat.id()) && (guest.isOpen() || placeOf(message) < reached)) {
        assertThat(broadcasts).contains(message);
      }
    }
  }

  /** Those that are not saved come after the saved one with their count. */
  private static long placeOf(String message) {
    return 2 * Long.parseLong(message.split(" ", -1)[1]) + (message.startsWith("b") ? 1 : 0);
  }

  @Test
  void ownerIsLostWhileNothingIsUnderWay_theSocketsGoOn() {
    RawGuest one = join(0, BOARD);
    RawGuest other = join(1, BOARD);
    say(one, "w1");
    say(other, "e2");

    loseOwner();
    say(one, "w3");

    assertThat(one.words()).containsExactly("w1", "w3");
    assertThat(other.words()).containsExactly("w1", "e2", "w3");
  }

  @Test
  void lanesComeBackOneByOne_theLateOneGetsWhatWasSentMeanwhile() {
    RawGuest one = join(0, BOARD);
    RawGuest late = join(1, BOARD);
    bench.cluster.edges.get(1).freeze();
    loseOwner();
    say(one, "w1");

    bench.cluster.edges.get(1).thaw();
    bench.world.runFor(3000);

    assertThat(late.words()).containsExactly("w1");
    assertThat(late.isOpen()).isTrue();
  }

  @Test
  void savedMessageIsLostWithItsOwner_onlyTheLaneThatMissedItCloses() {
    RawGuest one = join(0, BOARD);
    RawGuest other = join(1, BOARD);
    bench.cluster.network.loses = Events.class::isInstance;
    say(one, "w1");
    bench.cluster.network.loses = _ -> false;

    loseOwner();

    assertThat(one.isOpen()).isTrue();
    assertThat(other.closing.code()).isEqualTo(1012);
  }

  @Test
  void unsavedMessageIsLostWithItsOwner_itsReceiverCloses() {
    RawGuest one = join(0, BOARD);
    RawGuest other = join(1, BOARD);
    bench.cluster.network.loses = Events.class::isInstance;
    say(one, "b1");
    bench.cluster.network.loses = _ -> false;

    loseOwner();

    assertThat(one.words()).containsExactly("b1");
    assertThat(other.closing.code()).isEqualTo(1012);
  }

  @Test
  void unsavedMessagesHavePaused_theSocketsOutliveAFailoverAgain() {
    RawGuest one = join(0, BOARD);
    RawGuest other = join(1, BOARD);
    say(one, "b1");
    bench.world.runFor(2000);

    loseOwner();
    say(one, "b2");

    assertThat(other.words()).containsExactly("b1", "b2");
  }

  @Test
  void messageIsInDoubt_itsSocketCloses_andItIsNotSentAgain() {
    RawGuest one = join(0, BOARD);
    bench.cluster.network.loses = Reply.class::isInstance;
    say(one, "s1");
    bench.cluster.network.loses = _ -> false;

    loseOwner();

    assertThat(one.closing.code()).isEqualTo(1012);
    assertThat(recordsOnceAtRest(bench, BOARD).saved()).hasSize(1);
  }

  @Test
  void messagesChangeNothing_echoesCostNoCommit_andABurstToOthersCostsOne() {
    RawGuest one = join(0, BOARD);
    RawGuest other = join(1, BOARD);
    Set<Long> commits = new HashSet<>();
    bench.cluster.network.tap =
        message -> {
          if (message instanceof Batch batch) {
            for (Operations.Step step : Operations.of(batch)) {
              if (step.isCommit()) {
                commits.add(step.commit().sequence());
              }
            }
          }
        };

    IntStream.range(0, 20).forEach(i -> say(one, "e" + i));
    assertThat(commits).isEmpty();
    IntStream.range(0, 20).forEach(i -> say(one, "b" + i));

    assertThat(other.received).hasSize(20);
    assertThat(commits).hasSize(1);
  }

  @Test
  void turnCannotBeSaved_nothingOfItLeaves() {
    RawGuest one = join(0, BOARD);
    RawGuest other = join(1, BOARD);
    bench.cluster.stores.forEach(SimNode::freeze);

    say(one, "w1");
    assertThat(List.of(one, other)).allMatch(it -> it.received.isEmpty());
    bench.cluster.stores.forEach(SimNode::thaw);
    bench.world.runFor(2000);

    assertThat(List.of(one, other)).allMatch(it -> it.received.size() == 1);
  }

  @Test
  void calleeSends_itsMessageLeavesWithTheCommit_orItsSocketsCloseIfItsOwnerIsLostBeforeThat() {
    RawGuest guest = join(0, BOARD);
    bench.call("switchboard/other", "relay", Map.of("to", "x", "text", "r1"));
    bench.world.runFor(1000);
    assertThat(guest.words()).containsExactly("r1");

    bench.cluster.network.loses =
        it ->
            it instanceof Call call
                && Set.of(Methods.VERDICT, Methods.INQUIRE).contains(call.getMethod());
    bench.call("switchboard/other", "relay", Map.of("to", "x", "text", "r2"));
    bench.restartHosts();
    bench.cluster.network.loses = _ -> false;

    assertThat(recordsOnceAtRest(bench, BOARD).saved()).hasSize(2);
    assertThat(guest.words()).containsExactly("r1");
    assertThat(guest.isOpen()).isFalse();
  }

  @Test
  void operatorDeletesOrRestoresTheObject_itsSocketsClose() {
    RestoreRequest restore =
        RestoreRequest.newBuilder()
            .setNumber(1)
            .setId(7)
            .setPieces(1)
            .setFormat(Formats.NEWEST)
            .setPiece(RestorePiece.getDefaultInstance())
            .build();
    for (Invocation order :
        List.of(
            Invocation.delete(BOARD, ""),
            new Invocation(BOARD, Methods.RESTORE, restore.toByteString(), false, "", "", false))) {
      RawGuest guest = join(0, BOARD);
      say(guest, "w1");

      bench.cluster.laneOf(bench.cluster.edges.getFirst()).call(new Client(), order, _ -> {});

      assertThat(recordsOnceAtRest(bench, BOARD).saved()).isEmpty();
      assertThat(guest.closing.code()).isEqualTo(1012);
    }
  }

  @Test
  void tokenMayOnlyRead_itsMessagesMaySend_butOneThatWritesFails() {
    RawGuest reader = join(0, BOARD);
    reader.caller = CallerInfo.newBuilder().setSubject("ann").setReadOnly(true).build();

    say(reader, "b1");
    say(reader, "c2");
    say(reader, "w3");

    assertThat(reader.words()).containsExactly("b1", "c2");
    assertThat(reader.closing.reason()).contains("a token that may only read");
    assertThat(recordsOnceAtRest(bench, BOARD).saved()).isEmpty();
  }

  @Test
  void objectSleeps_itsSocketsGoOn_unlessTheyBelongToItsInstance() {
    RawGuest plain = join(0, BOARD);
    RawGuest kept = join(0, KEEPING);

    bench.world.runFor(600_000);
    say(plain, "w1");

    assertThat(plain.words()).containsExactly("w1");
    assertThat(kept.closing.code()).isEqualTo(1012);
  }

  @Test
  void keptInstanceHasASocketAndAFarTimer_itStaysAwakeForThat() {
    RawGuest guest = join(0, KEEPING);

    guest.send("later");
    bench.world.runFor(301_000);

    assertThat(guest.received).containsExactly("later");
  }

  @Test
  void keptInstanceLacksState_itWaitsForIt_andItsTimerSeesTheSameFields() {
    bench.call(KEEPING, "stock", Map.of("count", 1000));
    bench.restartHosts();
    var guest = new RawGuest(bench.cluster, bench.cluster.edges.getFirst(), KEEPING);
    while (!guest.isAdmitted) {
      bench.world.runFor(1);
    }

    List.of("shelf1", "shelf500", "shelf999", "t").forEach(guest::send);
    bench.world.runFor(1000);

    assertThat(guest.received)
        .containsExactly("10000 after 1", "10000 after 2", "10000 after 3", "heard 4");
  }

  private RawGuest join(int edge, String object) {
    var guest = new RawGuest(bench.cluster, bench.cluster.edges.get(edge), object);
    while (!guest.isAdmitted) {
      assertThat(guest.closing).isNull();
      bench.world.runFor(10);
    }
    return guest;
  }

  private void say(RawGuest guest, String text) {
    guest.send(text);
    bench.world.runFor(500);
  }

  private void loseOwner() {
    bench.restartHosts();
    bench.world.runFor(3000);
  }
}
