package io.tenure.gateway;

import static io.tenure.gateway.Bundles.carried;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.sun.management.ThreadMXBean;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tenure.cluster.Context;
import io.tenure.cluster.Layout;
import io.tenure.loop.Cadence;
import io.tenure.loop.CpuLoad;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.Carried;
import io.tenure.wire.Carried.Leg;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Events;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.ObjectOrigin;
import io.tenure.wire.Outbox;
import io.tenure.wire.PassedOn;
import io.tenure.wire.Reply;
import io.tenure.wire.Role;
import io.tenure.wire.Status;
import io.tenure.wire.WayLost;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** What a gateway and a host take from whom, so that no certificate gains a power by gateways. */
class CarryingTest {
  private static final Address SITE = Address.edgeLane("lisbon", 0);
  private static final Address OTHER_SITE = Address.edgeLane("porto", 0);
  private static final Address HOST = Address.host("a-host");
  private static final Call CALL = Call.newBuilder().setObject("a/b").setMethod("m").build();
  private static final Reply REPLY = Reply.newBuilder().setStatus(Status.OK).build();
  private static final Message LOST = WayLost.getDefaultInstance();

  private record Letter(Address to, Address otherEnd, Message message) {}

  private final Layout layout =
      new Layout(
          ClusterMap.newBuilder()
              .addNodes(node("a-host", "a", Role.HOST))
              .addNodes(node("a-edge", "a", Role.EDGE))
              .addNodes(node("a-edge-2", "a", Role.EDGE))
              .addNodes(node("lisbon", "lisbon", Role.EDGE))
              .addNodes(node("porto", "porto", Role.EDGE))
              .build());
  private final ManualLoop loop = new ManualLoop();
  private final List<Letter> sent = new ArrayList<>();
  private final List<Address> callers = new ArrayList<>();
  private boolean hasRoom = true;
  private final Outbox outbox =
      new Outbox() {
        @Override
        public void send(Address to, Message message) {
          Items.Taker noting =
              (end, all) -> all.forEach(each -> sent.add(new Letter(to, end, each)));
          assertThat(Items.open((Carried) message, "", noting)).isTrue();
        }

        @Override
        public boolean hasRoomFor(Address to, int messageBytes) {
          return hasRoom;
        }
      };
  private final Gateway gateway =
      new Gateway(
          new Context(
              node("a-edge", "a", Role.EDGE),
              Address.gateway("a-edge"),
              loop,
              outbox,
              new SplittableRandom(1),
              () -> layout,
              new SimpleMeterRegistry()));
  private final GatewayIntake intake =
      new GatewayIntake(() -> layout, (from, _) -> callers.add(from), outbox);

  private static NodeInfo node(String id, String region, Role role) {
    return NodeInfo.newBuilder().setId(id).setRegion(region).addRoles(role).build();
  }

  private List<Letter> passed(Address from, Leg leg, Address otherEnd, Message message) {
    sent.clear();
    gateway.receive(from, carried(leg, otherEnd, message));
    loop.runFor(10);
    return sent;
  }

  @Test
  void aSitesCallAndItsReply_arriveUnderTheirSendersNames() {
    assertThat(passed(SITE, Leg.FROM_SITE, HOST, CALL))
        .containsExactly(new Letter(Address.gatewayIntake("a-host"), SITE, CALL));
    assertThat(passed(HOST, Leg.FROM_HOST, SITE, REPLY))
        .containsExactly(new Letter(SITE, HOST, REPLY));
  }

  @Test
  void aGateway_letsItsLinksWaitForAPoll_onlyWhileItHasManyMessages() {
    assertThat(patienceAfterCallsPerMillisecond(2)).isZero();
    assertThat(patienceAfterCallsPerMillisecond(13)).isEqualTo(Cadence.SHORT_PERIOD_NANOS);
    assertThat(patienceAfterCallsPerMillisecond(0)).isZero();
  }

  @Test
  void aGatewayHasTwiceTheUsualLoad_orFullCores_itPollsHalfAsOften() {
    assertThat(patienceAfterCallsPerMillisecond(40)).isEqualTo(Cadence.SHORT_PERIOD_NANOS);
    assertThat(patienceAfterCallsPerMillisecond(80)).isEqualTo(2 * Cadence.SHORT_PERIOD_NANOS);

    loop.cpu = CpuLoad.FULL;
    assertThat(patienceAfterCallsPerMillisecond(40)).isEqualTo(2 * Cadence.SHORT_PERIOD_NANOS);
    assertThat(patienceAfterCallsPerMillisecond(2)).isZero();
  }

  private long patienceAfterCallsPerMillisecond(int calls) {
    long patienceNanos = 0;
    for (int millis = 0; millis < 100; millis++) {
      for (int i = 0; i < calls; i++) {
        gateway.receive(SITE, carried(Leg.FROM_SITE, HOST, CALL));
      }
      loop.runFor(1);
      patienceNanos = gateway.patienceNanos();
    }
    return patienceNanos;
  }

  @Test
  void aSite_cannotSpeakAsAHostOrAnObject_norReachAnythingButAHost() {
    Call ofObject = CALL.toBuilder().setOrigin(ObjectOrigin.newBuilder().setObject("a/c")).build();

    assertThat(passed(SITE, Leg.FROM_SITE, HOST, ofObject)).isEmpty();
    assertThat(passed(SITE, Leg.FROM_SITE, HOST, REPLY)).isEmpty();
    assertThat(passed(SITE, Leg.FROM_SITE, HOST, LOST)).isEmpty();
    assertThat(passed(SITE, Leg.FROM_SITE, OTHER_SITE, CALL)).isEmpty();
    assertThat(passed(SITE, Leg.FROM_SITE, Address.replica("a-host", 1), CALL)).isEmpty();
    assertThat(passed(SITE, Leg.FROM_SITE, Address.host("porto"), CALL))
        .containsExactly(new Letter(SITE, Address.host("porto"), LOST));
    assertThat(passed(SITE, Leg.FROM_HOST, OTHER_SITE, REPLY))
        .noneMatch(letter -> letter.to().equals(OTHER_SITE));
  }

  @Test
  void aHost_cannotCallForASite_norSayThatItsCallWasPassedOn() {
    assertThat(passed(HOST, Leg.FROM_HOST, SITE, CALL)).isEmpty();
    assertThat(passed(HOST, Leg.FROM_HOST, SITE, PassedOn.getDefaultInstance())).isEmpty();
    assertThat(passed(Address.edgeLane("a-host", 0), Leg.FROM_SITE, HOST, CALL))
        .noneMatch(letter -> letter.message() instanceof Call);
  }

  @Test
  void aHost_believesOnlyAnEdgeInARegion_andOnlyWhenItSpeaksForASite() {
    Address inRegion = Address.edgeLane("a-edge-2", 0);
    intake.receive(Address.gateway("porto"), carried(Leg.TO_HOST, SITE, CALL));
    intake.receive(Address.gateway("a-edge"), carried(Leg.TO_HOST, inRegion, CALL));
    assertThat(callers).isEmpty();
    assertThat(sent).hasSize(2).allMatch(letter -> letter.message().equals(LOST));

    intake.receive(Address.gateway("a-edge"), carried(Leg.TO_HOST, SITE, CALL));
    assertThat(callers).containsExactly(SITE).map(Address::gateway).containsExactly("a-edge");
  }

  @Test
  void theLinkToASiteIsFull_aLargeResultBecomesARefusalThatPromisesNothing() {
    hasRoom = false;
    Reply large =
        REPLY.toBuilder().setId(7).setValue(ByteString.copyFrom(new byte[1 << 20])).build();

    var instead = (Reply) passed(HOST, Leg.FROM_HOST, SITE, large).getFirst().message();

    assertThat(instead.getId()).isEqualTo(7);
    assertThat(instead.getStatus()).isEqualTo(Status.OVERLOADED);
    assertThat(instead.getMayHaveChangedOthers()).isTrue();
    assertThat(passed(HOST, Leg.FROM_HOST, SITE, REPLY).getFirst().message()).isEqualTo(REPLY);
  }

  @Test
  void aLargeEventForManyLanes_goesToTheGatewayOnce() {
    Events events = Events.of(5, List.of(ByteString.copyFrom(new byte[1 << 20])), false);
    List<Carried> bundles = new ArrayList<>();
    Outbox courier = Courier.ofHost(loop, (_, message) -> bundles.add((Carried) message));
    List<Letter> expected = new ArrayList<>();
    for (int lane = 0; lane < 100; lane++) {
      var to = new Address(SITE.node(), SITE.mailbox() + lane, "a-edge");
      expected.add(new Letter(HOST, to, events.forSubscription(lane)));
    }
    expected.add(new Letter(HOST, expected.getFirst().otherEnd(), REPLY));

    expected.forEach(letter -> courier.send(letter.otherEnd(), letter.message()));
    loop.runFor(10);

    assertThat(bundles.stream().mapToInt(Carried::getSerializedSize).sum()).isLessThan(2 << 20);
    bundles.forEach(bundle -> outbox.send(HOST, bundle));
    assertThat(sent).isEqualTo(expected);
  }

  @Test
  void aLargeEventForManyLanes_theirBundlesShareItsBytes() {
    Events events = Events.of(5, List.of(ByteString.copyFrom(new byte[1 << 20])), false);
    List<Carried> bundles = new ArrayList<>();
    var bundler = new Bundler(loop, (_, message) -> bundles.add((Carried) message), Leg.TO_SITE);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long bytesBefore = threads.getCurrentThreadAllocatedBytes();

    for (int lane = 0; lane < 100; lane++) {
      bundler.add(Address.edgeLane("lisbon", lane), HOST, events.forSubscription(lane));
    }
    loop.runFor(10);

    assertThat(threads.getCurrentThreadAllocatedBytes() - bytesBefore).isLessThan(20 << 20);
    outbox.send(SITE, bundles.getLast());
    assertThat(bundles).hasSize(100);
    assertThat(sent).containsExactly(new Letter(SITE, HOST, events.forSubscription(99)));
  }

  @Test
  void bytesAreCutOrChanged_allIsTakenOrNothing_andNothingThrows() {
    Events events = Events.of(5, List.of(ByteString.copyFromUtf8("{}")), false);
    var items = new Items();
    items.add(SITE, REPLY);
    items.add(SITE, events.forSubscription(1));
    items.add(OTHER_SITE, events.forSubscription(2));
    Carried sound = items.toCarried(Leg.FROM_HOST);
    outbox.send(HOST, sound);
    assertThat(sent)
        .map(Letter::message)
        .containsExactly(REPLY, events.forSubscription(1), events.forSubscription(2));

    var random = new SplittableRandom(1);
    int refused = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes = sound.getItems().toByteArray();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      int length = random.nextBoolean() ? bytes.length : random.nextInt(bytes.length);
      Carried bad = sound.toBuilder().setItems(ByteString.copyFrom(bytes, 0, length)).build();
      List<Message> taken = new ArrayList<>();
      if (!Items.open(bad, "", (_, some) -> taken.addAll(some))) {
        refused++;
        assertThat(taken).isEmpty();
      }
    }
    assertThat(refused).isGreaterThan(10_000);
  }
}
