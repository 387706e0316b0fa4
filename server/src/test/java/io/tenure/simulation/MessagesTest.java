package io.tenure.simulation;

import static io.tenure.simulation.TradingStorm.diaryOf;
import static io.tenure.simulation.TradingStorm.numbered;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.simulation.Trader.Note;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.Envelope;
import io.tenure.wire.MessageId;
import io.tenure.wire.ObjectOrigin;
import io.tenure.wire.Question;
import io.tenure.wire.Reply;
import io.tenure.wire.SnapshotOrder;
import io.tenure.wire.Status;
import io.tenure.wire.WakeUp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Messages between objects, and the storm in which calls and effects take part too. */
class MessagesTest {
  private final Workbench bench = new Workbench(1, Duration.ofSeconds(6), Trader.class);
  private final World world = bench.world;

  @Test
  void underAnyFaults_messagesCallsAndEffectsKeepTheirPromises() {
    // -Dseed=N replays one seed. Off because it then checks little. Set it to study a failure. Not
    // measured, and no journal entry treats it.
    long only = Long.getLong("seed", 0);
    LongStream.rangeClosed(Math.max(1, only), only > 0 ? only : Long.getLong("seeds", 150))
        .parallel()
        .forEach(
            seed ->
                assertThatCode(() -> TradingStorm.run(seed))
                    .as("seed %d", seed)
                    .doesNotThrowAnyException());
  }

  /** In this seed a replaced owner hears that the outcome of its old message is forgotten. */
  @Test
  void aReplacedOwnerResendsWhatItsSuccessorHasSettled_noGapIsReported() {
    assertThatCode(() -> TradingStorm.run(1081)).doesNotThrowAnyException();
  }

  @Test
  void underAnyFaultsAndWithObjectsMoving_messagesCallsEffectsAndAlarmsKeepTheirPromises() {
    long first = TradingStorm.FIRST_SEED_WITH_MOVES;
    LongStream.range(first, first + Long.getLong("seeds", 150) / 3)
        .parallel()
        .forEach(
            seed ->
                assertThatCode(() -> TradingStorm.run(seed))
                    .as("seed %d", seed)
                    .doesNotThrowAnyException());
  }

  @Test
  void sendersRegionIsLostAndNobodyCalls_aStandbyDeliversWithinTenSeconds() {
    bench.home = "c";
    bench.call("trader/to", "post", Map.of("to", "to", "tokens", List.of()));
    bench.home = "a";
    List<SimNode> home =
        bench.cluster.network.nodes.values().stream()
            .filter(it -> it.id().startsWith("a"))
            .toList();
    SimNode receiver = bench.cluster.hosts.getLast();
    home.forEach(node -> bench.cluster.network.cut(node, receiver));
    post("from", "to", List.of("ok1"));
    home.forEach(SimNode::kill);
    assertThat(received("to")).isEmpty();
    world.runFor(10_000);

    assertThat(received("to")).containsExactly("ok1");
  }

  @Test
  void copyArrivesLongAfterTheKeyWindowAndADeletion_itIsNotAppliedAgain() {
    List<Call> sent = new ArrayList<>();
    bench.cluster.network.tap =
        message -> {
          if (message instanceof Call call && call.getMethod().equals("take")) {
            sent.add(call);
          }
        };
    post("from", "to", List.of("ok1"));
    world.runFor(2000);
    bench.await("trader/to", "delete()", Map.of(), "");
    world.runFor(120_000);

    assertThat(deliver(sent.getLast().getOrigin().getEnvelope(), "ok1")).isEqualTo(Status.OK);
    assertThat(received("to")).isEmpty();
  }

  @Test
  void receiverLacksMessagesThatTheSenderHasSettled_theGapIsCountedAndDeliveryGoesOn() {
    bench.call("trader/to", "post", Map.of("to", "to", "tokens", List.of()));
    assertThat(deliver(envelope(1, 1, id(0, 0), true), "ok1")).isEqualTo(Status.OK);
    assertThat(deliver(envelope(1, 4, id(1, 3), false), "ok4")).isEqualTo(Status.POSTPONED);
    assertThat(gaps()).isZero();

    assertThat(deliver(envelope(1, 4, id(1, 3), true), "ok4")).isEqualTo(Status.OK);
    assertThat(gaps()).isOne();
    assertThat(received("to")).containsExactly("ok1", "ok4");
  }

  @Test
  void forgedMessageNamesNoMethodOfTheObjects_itIsRefusedAndRunsNothing() {
    bench.call("trader/to", "post", Map.of("to", "to", "tokens", List.of()));

    assertThat(deliver(envelope(1, 1, id(0, 0), true), "", "ok")).isEqualTo(Status.UNKNOWN_METHOD);
    assertThat(deliver(envelope(1, 2, id(1, 1), true), "delete()", "ok"))
        .isEqualTo(Status.UNKNOWN_METHOD);
  }

  @Test
  void senderHasForgottenWhatItSent_itsNewMessagesAreAppliedAndTheGapIsCounted() {
    bench.call("trader/to", "post", Map.of("to", "to", "tokens", List.of()));
    assertThat(deliver(envelope(1, 1, id(0, 0), true), "refuse1")).isEqualTo(Status.REJECTED);
    deliver(envelope(1, 2, id(1, 1), true), "ok2");

    assertThat(deliver(envelope(1, 1, id(0, 0), true), "refuse1"))
        .isEqualTo(Status.OUTCOME_FORGOTTEN);
    assertThat(deliver(envelope(1_000_001, 2, id(1, 1), true), "ok2 anew")).isEqualTo(Status.OK);
    assertThat(gaps()).isOne();
    assertThat(received("to")).containsExactly("ok2", "ok2 anew");
  }

  @Test
  void oneReceiverCannotBeReached_theOutboxFillsAndRefusesForNow_butOthersAreServed() {
    bench.cluster.network.loses =
        it -> it instanceof Call call && call.getObject().equals("trader/far");
    post("from", "far", numbered("ok", 9_999));
    post("from", "near", List.of("ok"));
    world.runFor(5000);
    assertThat(received("near")).containsExactly("ok");

    Map<String, ?> two = Map.of("to", "far", "tokens", List.of("ok-a", "ok-b"));
    Result refused = bench.await("trader/from", "post", two, "key");
    assertThat(refused.code()).isEqualTo(Code.OVERLOADED);
    assertThat(refused.mayHaveApplied()).isFalse();

    bench.cluster.network.loses = _ -> false;
    world.runFor(120_000);
    assertThat(bench.await("trader/from", "post", two, "key").code()).isEqualTo(Code.OK);
    world.runFor(2000);
    assertThat(received("far"))
        .hasSize(10_001)
        .startsWith("ok0")
        .endsWith("ok9998", "ok-a", "ok-b");
  }

  @Test
  void alarmsCallCannotLeaveForLongerThanTheKeyWindow_itIsMadeAfterwards() {
    bench.cluster.network.loses = it -> it instanceof Call call && call.hasOrigin();
    bench.call("trader/clock", "consultLater", Map.of("token", "late"));
    bench.call("trader/oracle", "post", Map.of("to", "oracle", "tokens", List.of()));
    world.runFor(30_000);
    bench.cluster.network.loses = _ -> false;
    world.runFor(60_000);

    assertThat(diaryOf(bench, "clock")).extracting(Note::kind).containsExactly("alarm set", "rang");
  }

  @Test
  void allIsDelivered_theObjectIsNeverWoken() {
    List<Object> sent = new ArrayList<>();
    bench.cluster.network.tap = sent::add;
    post("from", "to", List.of("ok1", "refuse2", "ok3"));
    world.runFor(100_000);

    assertThat(sent).noneMatch(WakeUp.class::isInstance);
    assertThat(received("to")).containsExactly("ok1", "ok3");
  }

  @Test
  void backupsKeepMessagesHeld_effectsAreNotHeldWithThem() {
    post("from", "to", List.of());
    Question takeSnapshot =
        Question.newBuilder()
            .setSnapshot(SnapshotOrder.newBuilder().setAction(SnapshotOrder.Action.TAKE))
            .build();
    for (int second = 0; second < 12; second++) {
      for (String node : bench.cluster.network.nodes.keySet()) {
        bench
            .cluster
            .network
            .outbox(Address.backupRelay("b-host"))
            .send(Address.replica(node, 2), takeSnapshot);
      }
      world.runFor(1000);
      if (second == 1) {
        post("from", "to", List.of("ok1"));
        bench.call("trader/from", "start", Map.of("token", "ok2"));
      }
    }

    assertThat(received("to")).isEmpty();
    assertThat(diaryOf(bench, "from")).map(Note::kind).contains("finished");
  }

  private void post(String from, String to, List<String> tokens) {
    bench.call("trader/" + from, "post", Map.of("to", to, "tokens", tokens));
  }

  private List<String> received(String name) {
    return diaryOf(bench, name).stream()
        .filter(it -> it.kind().equals("received"))
        .map(Note::token)
        .toList();
  }

  private double gaps() {
    return bench.cluster.meters.counter("tenure.host.message.gaps").count();
  }

  private static MessageId id(long epoch, long number) {
    return MessageId.newBuilder().setEpoch(epoch).setNumber(number).build();
  }

  private static Envelope envelope(long epoch, long number, MessageId previous, boolean isOldest) {
    return Envelope.newBuilder()
        .setId(id(epoch, number))
        .setPrevious(previous)
        .setCountBefore(previous.getNumber())
        .setIsOldest(isOldest)
        .build();
  }

  /** Plays the sender's host, towards the host that owns the receiver. */
  private Status deliver(Envelope envelope, String token) {
    return deliver(envelope, "take", token);
  }

  private Status deliver(Envelope envelope, String method, String token) {
    String owner = bench.await("trader/to", "diary", Map.of(), "").owner();
    List<Status> statuses = new ArrayList<>();
    bench.cluster.network.tap =
        message -> {
          if (message instanceof Reply reply && reply.getId() == -1) {
            statuses.add(reply.getStatus());
          }
        };
    Call call =
        Call.newBuilder()
            .setId(-1)
            .setShard(2)
            .setObject("trader/to")
            .setMethod(method)
            .setArguments(ByteString.copyFromUtf8("{\"token\":\"" + token + "\"}"))
            .setOrigin(ObjectOrigin.newBuilder().setObject("trader/from").setEnvelope(envelope))
            .build();
    bench.cluster.network.outbox(Address.hostLane("b-host", 0)).send(Address.host(owner), call);
    world.runFor(2000);
    return statuses.getFirst();
  }
}
