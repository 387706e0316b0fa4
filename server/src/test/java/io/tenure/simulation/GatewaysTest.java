package io.tenure.simulation;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Result;
import io.tenure.gateway.GatewayChoice;
import io.tenure.gateway.Items;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.Carried;
import io.tenure.wire.Events;
import io.tenure.wire.Ping;
import io.tenure.wire.Question;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Site s is 10 ms from region a. Site t is nearest to c, which is out of its way to b. */
class GatewaysTest {
  private static final long FIRST_SEED = SimCluster.FIRST_SEED_WITH_SITES;
  private static final Duration HOUR = Duration.ofHours(1);

  private record Sent(Address from, Address to, Message message) {}

  enum Fault {
    KILLED,
    KILLED_SILENTLY,
    FROZEN,
    CUT_FROM_THE_SITE,
    CUT_FROM_THE_HOSTS,
    ALL_FROZEN
  }

  private final World world = new World(FIRST_SEED);
  private final SimCluster cluster =
      new SimCluster(world, new Weather(true, HOUR, HOUR, 1, 0, 0, false));
  private final SimNetwork network = cluster.network;
  private final SimNode site = network.nodes.get("s-edge");
  private final SimNode gateway =
      network.nodes.get(GatewayChoice.in("a", site.id(), cluster.layout).getFirst());
  private final List<Sent> sent = new ArrayList<>();
  private long marks;

  @BeforeEach
  void start() {
    network.hasHiccups = false;
    cluster.fixedTurnNanos = 1000;
    network.forger =
        (from, to, message) -> {
          sent.add(new Sent(from, to, message));
          return message;
        };
    world.runFor(5000);
  }

  @Test
  void aSiteWritesToManyHosts_allOfItPassesOneGateway() {
    IntStream.range(0, 40).forEach(i -> write(site, "tape/" + i, i % 10 == 0 ? "c" : "a"));
    sent.clear();
    List<Result> results = new ArrayList<>();
    for (int i = 0; i < 1333; i++) {
      var write = writeTo("tape/" + i % 40, "");
      world.after(
          MICROSECONDS.toNanos(750L * i),
          () -> cluster.laneOf(site).call(new Client(), write, results::add));
    }
    world.runFor(2000);

    assertThat(results).hasSize(1333).allMatch(result -> result.code() == Code.OK);
    assertThat(results.stream().map(Result::owner).distinct()).hasSizeGreaterThan(2);
    assertThat(sentIf(it -> it.message() instanceof Call)).isEmpty();
    assertThat(sentIf(it -> isFrom(site, it) && it.message() instanceof Carried))
        .isNotEmpty()
        .allMatch(it -> it.to().node().equals(gateway.id()));
    assertThat(sentIf(it -> it.to().node().equals(site.id()))).noneMatch(it -> it.from().isHost());
  }

  @Test
  void namesLiveFarAwayAndTheSiteHasNoHints_itAsksNobodyAndSendsEachCallOnce() {
    IntStream.range(0, 100).forEach(i -> write(network.nodes.get("c-edge"), "tape/" + i, "c"));
    sent.clear();

    IntStream.range(0, 100).forEach(i -> write(site, "tape/" + i, ""));

    assertThat(sentIf(it -> isFrom(site, it) && it.message() instanceof Question)).isEmpty();
    // A call that takes over 0.4 s, as one may that opens a tenancy, also has its host pinged.
    assertThat(sentIf(it -> isFrom(site, it) && it.message() instanceof Carried))
        .hasSizeLessThanOrEqualTo(101)
        .flatMap(it -> messagesIn((Carried) it.message()))
        .filteredOn(it -> !(it instanceof Ping))
        .hasSize(100);
  }

  @Test
  void aCallIsPassedOnAndNoAnswerComes_itsOutcomeIsUnknown() {
    write(network.nodes.get("c-edge"), "tape/x", "c");
    network.loses = it -> it instanceof Carried carried && hasSuccess(carried);
    network.forger =
        (_, _, message) ->
            message instanceof Reply reply && reply.getStatus() == Status.OK
                ? reply.toBuilder().setId(0).build()
                : message;

    Result result = await(site, writeTo("tape/x", ""));

    assertThat(cluster.meters.counter("tenure.gateway.guesses.passed.on").count()).isOne();
    assertThat(result.code()).isEqualTo(Code.TIMEOUT);
    assertThat(result.mayHaveApplied()).isTrue();
  }

  private static boolean hasSuccess(Carried carried) {
    return messagesIn(carried).stream()
        .anyMatch(it -> it instanceof Reply reply && reply.getStatus() == Status.OK);
  }

  private static List<Message> messagesIn(Carried carried) {
    List<Message> all = new ArrayList<>();
    assertThat(Items.open(carried, "", (_, some) -> all.addAll(some))).isTrue();
    return all;
  }

  @Test
  void theNearestRegionIsOutOfTheWayToAHost_theSiteTakesAGatewayBesideThatHost() {
    SimNode between = network.nodes.get("t-edge");
    write(between, "tape/x", "a");
    List.of("a-host-1", "a-host-2").forEach(host -> network.nodes.get(host).kill());
    assertThat(write(between, "tape/x", "").owner()).isEqualTo("b-host");

    assertThat(gatewaysOfOneWrite(between, "tape/x")).containsExactly("b-edge");
    write(between, "tape/near", "c");
    assertThat(gatewaysOfOneWrite(between, "tape/near")).containsExactly("c-edge");
    write(site, "tape/x", "");
    assertThat(gatewaysOfOneWrite(site, "tape/x")).containsExactly(gateway.id());
  }

  private List<String> gatewaysOfOneWrite(SimNode edge, String object) {
    sent.clear();
    write(edge, object, "");
    return sent.stream()
        .filter(it -> isFrom(edge, it) && it.message() instanceof Carried)
        .filter(it -> messagesIn((Carried) it.message()).stream().anyMatch(Call.class::isInstance))
        .map(it -> it.to().node())
        .toList();
  }

  @Test
  void manyLanesListenBehindOneGateway_theOwnerSendsItEachEventOnce() {
    cluster.splitEdgesInto(20);
    List<SimSocket> sockets = IntStream.range(0, 100).mapToObj(_ -> join("tape/x")).toList();
    sent.clear();
    marks = 987_654_320;

    write(cluster.edges.getLast(), "tape/x", "");
    world.runFor(100);

    assertThat(sockets).allMatch(socket -> socket.position == 1);
    assertThat(sentIf(it -> it.message() instanceof Events)).isEmpty();
    List<Sent> fromOwner = sentIf(it -> it.from().isHost() && it.message() instanceof Carried);
    assertThat(fromOwner)
        .map(it -> ((Carried) it.message()).getItems().toStringUtf8())
        .filteredOn(text -> text.contains("987654321"))
        .singleElement()
        .satisfies(text -> assertThat(text).containsOnlyOnce("987654321"));
  }

  @ParameterizedTest
  @EnumSource
  void theGatewayFails_aSocketsCallsApplyOnceInOrderAndSoon_andItsRoomReturns(Fault fault) {
    SimSocket socket = join("tape/x");
    List<Long> waitsMillis = new ArrayList<>();
    List<Long> lengths = new ArrayList<>();
    Runnable mend = () -> {};
    for (int i = 0; i < 300; i++) {
      mend = i == 50 ? inject(fault) : mend;
      long startNanos = world.nowNanos();
      socket.seat.call(
          "append",
          nextMark(),
          "",
          result -> {
            assertThat(result.code()).isEqualTo(Code.OK);
            lengths.add(Long.valueOf(result.value().toStringUtf8()));
            waitsMillis.add(NANOSECONDS.toMillis(world.nowNanos() - startNanos));
          });
      world.runFor(20);
    }
    world.runFor(1000);

    List<Long> all = LongStream.rangeClosed(1, 300).boxed().toList();
    assertThat(lengths).containsExactlyInAnyOrderElementsOf(all);
    assertThat(socket.marks.values()).containsExactlyElementsOf(all);
    assertThat(waitsMillis).anyMatch(it -> it > 60).allMatch(it -> it < 2000);
    assertThat(socket.wasStranded).isFalse();

    mend.run();
    world.runFor(15_000);
    sent.clear();
    write(network.nodes.get("c-edge"), "tape/x", "");
    world.runFor(100);
    assertThat(socket.position).isEqualTo(301);
    assertThat(sentIf(it -> it.message() instanceof Events)).isEmpty();
    assertThat(sentIf(it -> it.to().node().equals(site.id()) && it.message() instanceof Carried))
        .isNotEmpty()
        .allMatch(it -> isFrom(gateway, it));
  }

  @Test
  void theGatewayIsOftenLate_theSiteAndItsRoomLeaveIt_andReturnMinutesAfterItIsWell() {
    SimSocket socket = join("tape/x");
    IntStream.range(0, 100).forEach(_ -> stallGatewayInEachFifthOfASecond(60));
    IntStream.range(0, 50).forEach(_ -> stallGatewayInEachFifthOfASecond(0));

    assertThat(gatewaysOfOneWrite(site, "tape/x")).isNotEmpty().doesNotContain(gateway.id());
    assertThat(socket.position).isOne();
    assertThat(sentIf(it -> it.message() instanceof Carried)).noneMatch(it -> isFrom(gateway, it));

    world.runFor(180_000);
    assertThat(gatewaysOfOneWrite(site, "tape/x")).containsExactly(gateway.id());
  }

  @Test
  void theGatewayLosesHalfOfItsTime_theSiteAndItsRoomHaveLeftItWithinSevenSeconds() {
    SimSocket socket = join("tape/x");

    IntStream.range(0, 35).forEach(_ -> stallGatewayInEachFifthOfASecond(100));

    assertThat(gatewaysOfOneWrite(site, "tape/x")).isNotEmpty().doesNotContain(gateway.id());
    assertThat(socket.position).isOne();
    assertThat(sentIf(it -> it.message() instanceof Carried)).noneMatch(it -> isFrom(gateway, it));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theGatewayIsLateAndARoomAlwaysHasOpenCalls_itLeavesToo_andItsCallsApplyOnceInOrder(
      boolean isSecondChoice) {
    SimSocket socket = join("tape/x");
    IntStream.range(0, isSecondChoice ? 75 : 0).forEach(_ -> stallGatewayInEachFifthOfASecond(100));
    SimNode late = network.nodes.get(gatewaysOfOneWrite(site, "tape/other").getFirst());
    marks = 0;
    List<Code> codes = new ArrayList<>();
    for (int i = 0; i < 3000; i++) {
      String method = i % 3 == 0 ? "read" : "append";
      world.after(
          MILLISECONDS.toNanos(10L * i),
          () -> {
            ByteString arguments = method.equals("append") ? nextMark() : ByteString.EMPTY;
            socket.seat.call(method, arguments, "", result -> codes.add(result.code()));
          });
    }

    IntStream.range(0, 100).forEach(_ -> stallInEachFifthOfASecond(late, 100));
    sent.clear();
    IntStream.range(0, 60).forEach(_ -> stallInEachFifthOfASecond(late, 100));

    assertThat(sentIf(it -> isFrom(site, it) && it.message() instanceof Carried))
        .filteredOn(
            it -> messagesIn((Carried) it.message()).stream().anyMatch(Call.class::isInstance))
        .map(it -> it.to().node())
        .isNotEmpty()
        .doesNotContain(late.id());
    assertThat(codes).hasSize(3000).containsOnly(Code.OK);
    assertThat(socket.marks.values())
        .containsExactlyElementsOf(LongStream.rangeClosed(1, 2000).boxed().toList());
  }

  @Test
  void theSiteHasLeftALateGateway_andTheNextOneTurnsLate_itReturnsWithinSeconds() {
    join("tape/x");
    IntStream.range(0, 75).forEach(_ -> stallGatewayInEachFifthOfASecond(100));
    SimNode next = network.nodes.get(gatewaysOfOneWrite(site, "tape/x").getFirst());
    assertThat(next).isNotEqualTo(gateway);

    IntStream.range(0, 50).forEach(_ -> stallInEachFifthOfASecond(next, 100));

    assertThat(gatewaysOfOneWrite(site, "tape/x")).containsExactly(gateway.id());
  }

  private void stallGatewayInEachFifthOfASecond(int millis) {
    stallInEachFifthOfASecond(gateway, millis);
  }

  private void stallInEachFifthOfASecond(SimNode node, int millis) {
    node.freeze();
    world.runFor(millis);
    node.thaw();
    world.runFor(197 - millis);
  }

  @Test
  void theSiteItselfIsOftenLate_orTheGatewayPausesNowAndThen_itStays() {
    join("tape/x");
    for (int i = 0; i < 1000; i++) {
      SimNode paused = i % 100 == 0 ? gateway : site;
      paused.freeze();
      world.runFor(paused.equals(site) ? 60 : 300);
      paused.thaw();
      world.runFor(137);
    }

    assertThat(cluster.meters.counter("tenure.edge.gateways.avoided").count()).isZero();
    assertThat(gatewaysOfOneWrite(site, "tape/x")).containsExactly(gateway.id());
  }

  /** Returns what mends it. */
  private Runnable inject(Fault fault) {
    Runnable resetLinks = () -> network.nodes.values().forEach(it -> network.reset(gateway, it));
    return switch (fault) {
      case KILLED, KILLED_SILENTLY -> {
        gateway.kill();
        if (fault == Fault.KILLED) {
          resetLinks.run();
        }
        yield () -> {
          resetLinks.run();
          gateway.start();
        };
      }
      case FROZEN -> {
        gateway.freeze();
        yield gateway::thaw;
      }
      case ALL_FROZEN -> {
        cluster.gateways.forEach(SimNode::freeze);
        yield () -> cluster.gateways.forEach(SimNode::thaw);
      }
      case CUT_FROM_THE_SITE -> cutGatewayFrom(List.of(site));
      case CUT_FROM_THE_HOSTS -> cutGatewayFrom(cluster.hosts);
    };
  }

  private Runnable cutGatewayFrom(List<SimNode> others) {
    others.forEach(other -> network.cut(gateway, other));
    others.forEach(other -> network.cut(other, gateway));
    return () -> {
      others.forEach(other -> network.mend(gateway, other));
      others.forEach(other -> network.mend(other, gateway));
    };
  }

  @Test
  void theLastEventIsLostBeyondTheGateway_theSocketGetsItAllTheSame() {
    SimSocket socket = join("tape/x");
    network.loses =
        it -> it instanceof Carried carried && carried.getLeg() == Carried.Leg.FROM_HOST;
    SimNode owner = network.nodes.get(write(network.nodes.get("c-edge"), "tape/x", "").owner());
    network.loses = _ -> false;
    assertThat(socket.position).isZero();

    // The owner is not told, so only the gateway's word can help.
    gateway.mailboxes.values().forEach(mailbox -> mailbox.linkLost(owner.id()));
    world.runFor(1000);

    assertThat(socket.position).isOne();
  }

  @Test
  void aSiteDiesAndOnlyItsGatewayNotices_theObjectHearsThatItsSocketsHaveLeft() {
    var party = new Party(FIRST_SEED, "lobby/x");
    party.world.runFor(5000);
    party.join(1, /* wantsViews= */ true);
    party.join(0, /* wantsViews= */ true);
    party.world.runFor(5000);
    assertThat(party.summary().here()).hasSize(2);

    SimNode dead = party.cluster.edges.get(1);
    dead.kill();
    party.cluster.gateways.forEach(it -> party.cluster.network.reset(dead, it));
    party.world.runFor(10_000);

    assertThat(party.summary().here()).hasSize(1);
    party.assertViewsAreTrue();
  }

  @Test
  void aRoomEmptiesAndFillsWhileItsGatewayStalls_theLateReportRemovesNoNewcomer() {
    var party = new Party(FIRST_SEED, "lobby/x");
    party.cluster.network.hasHiccups = false;
    party.world.runFor(5000);
    int edge = party.cluster.edges.indexOf(party.cluster.network.nodes.get(site.id()));
    Visitor first = party.join(edge, /* wantsViews= */ true);
    party.world.runFor(5000);
    SimNode stalled = party.cluster.network.nodes.get(gateway.id());

    stalled.freeze();
    first.leave();
    party.world.runFor(100);
    party.join(edge, /* wantsViews= */ true);
    party.world.runFor(2500);
    assertThat(party.here()).hasSize(1);
    stalled.thaw();
    party.join(party.cluster.edges.size() - 1, /* wantsViews= */ true);

    // A room that returns to its gateway says everything again, but not every room may return.
    for (int second = 0; second < 10; second++) {
      party.world.runFor(1000);
      party.assertViewsAreTrue();
      party.assertObjectKnowsWhoIsHere();
    }
  }

  @Test
  void afterAnyFaults_viewersAndTheObjectKnowWhoIsHere() {
    LongStream.range(FIRST_SEED, FIRST_SEED + Long.getLong("seeds", 150))
        .parallel()
        .forEach(
            seed ->
                assertThatCode(() -> PresenceTest.storm(seed))
                    .as("seed %d", seed)
                    .doesNotThrowAnyException());
  }

  @Test
  void underAnyFaults_everyGapInDirectMessagesHasItsNotice() {
    long seeds = Long.getLong("seeds", 60);
    LongStream all = LongStream.range(FIRST_SEED, FIRST_SEED + seeds);
    assertThat(all.parallel().map(MissedMessagesTest::storm).sum()).isGreaterThan(seeds / 2);
  }

  private static boolean isFrom(SimNode node, Sent it) {
    return it.from().node().equals(node.id());
  }

  private List<Sent> sentIf(Predicate<Sent> which) {
    return sent.stream().filter(which).toList();
  }

  private SimSocket join(String object) {
    var socket = new SimSocket(object, site, OptionalLong.empty(), world.step());
    socket.seat = cluster.laneOf(site).join(object, "a", socket.after, socket);
    while (socket.hello < 0 && !socket.wasRefused) {
      world.runFor(10);
    }
    return socket;
  }

  private ByteString nextMark() {
    return ByteString.copyFromUtf8(
        "{\"mark\":%d,\"padBytes\":0,\"refuse\":false}".formatted(++marks));
  }

  private Invocation writeTo(String object, String home) {
    return new Invocation(object, "append", nextMark(), false, "", home, false);
  }

  private Result write(SimNode edge, String object, String home) {
    Result result = await(edge, writeTo(object, home));
    assertThat(result.code()).isEqualTo(Code.OK);
    return result;
  }

  private Result await(SimNode edge, Invocation invocation) {
    List<Result> results = new ArrayList<>();
    cluster.laneOf(edge).call(new Client(), invocation, results::add);
    while (results.isEmpty()) {
      world.runFor(1);
    }
    return results.getFirst();
  }
}
