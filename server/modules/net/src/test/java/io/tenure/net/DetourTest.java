package io.tenure.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.tenure.net.detour.PacketCounts;
import io.tenure.security.certificates.CertificateAuthority;
import io.tenure.security.certificates.NodeIdentity;
import io.tenure.wire.Address;
import io.tenure.wire.Batch;
import io.tenure.wire.Call;
import io.tenure.wire.Echo;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Outbox;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.Receiver;
import io.tenure.wire.Relayed;
import io.tenure.wire.Role;
import io.tenure.wire.RouteProbe;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

/** Transports on real sockets, each in a region of its own, with cuts between some of them. */
@Timeout(120)
@Execution(CONCURRENT)
class DetourTest {
  /** Each way, so a detour is this much longer than the direct way and can be overtaken. */
  private static final long DELAY_NANOS = MILLISECONDS.toNanos(20);

  private static final Call LARGE =
      Call.newBuilder().setArguments(ByteString.copyFrom(new byte[3000])).build();

  private final EventLoopGroup loops = Sockets.newLoops("test", 1);
  private final EventLoop loop = loops.next();
  private final CuttableNetwork network = new CuttableNetwork();
  private final List<Node> nodes = new ArrayList<>();

  @TempDir Path folder;
  private CertificateAuthority authority;

  /** Hears numbered echoes, and counts the gaps between them. */
  private final class Node implements Receiver {
    final NodeInfo info;
    final Transport transport;
    final Queue<Message> others = new ConcurrentLinkedQueue<>();
    final AtomicInteger losses = new AtomicInteger();
    final AtomicInteger gaps = new AtomicInteger();
    final AtomicInteger disorders = new AtomicInteger();
    final AtomicLong newest = new AtomicLong();
    volatile String lastSender = "";

    Node(String id, Role... roles) throws Exception {
      int port = FreePorts.next();
      info =
          NodeInfo.newBuilder()
              .setId(id)
              .setRegion(id)
              .addAllRoles(List.of(roles))
              .setAddress(network.proxyFor(id, port))
              .build();
      transport = new Transport(info, loop, _ -> DELAY_NANOS);
      transport.belongTo("cluster");
      if (authority != null) {
        authority.issue(NodeIdentity.of(info), List.of(), Duration.ofDays(1), folder.resolve(id));
        transport.requireTls(NodeCredentials.in(folder.resolve(id), info));
      }
      transport.register(Address.host(id), this);
      transport.listen(Sockets.parse("127.0.0.1:" + port));
    }

    @Override
    public void receive(Address from, Message message) {
      lastSender = from.node();
      if (message instanceof Echo echo) {
        long step = echo.getSentNanos() - newest.getAndSet(echo.getSentNanos());
        gaps.addAndGet(step > 1 ? 1 : 0);
        disorders.addAndGet(step < 1 ? 1 : 0);
      } else {
        others.add(message);
      }
    }

    @Override
    public void linkLost(String node) {
      losses.addAndGet(node.equals(lastSender) ? 1 : 0);
    }

    void send(String to, Message message) {
      transport.outbox(Address.host(info.getId())).send(Address.host(to), message);
    }

    /** Returns the number of the last that was sent. */
    AtomicLong streamTo(String to) {
      var sent = new AtomicLong();
      Runnable next =
          () -> send(to, Echo.newBuilder().setSentNanos(sent.incrementAndGet()).build());
      loop.scheduleAtFixedRate(next, 0, 5, MILLISECONDS);
      return sent;
    }

    void awaitNews(AtomicLong sent) {
      long wanted = sent.get() + 20;
      eventually(() -> newest.get() >= wanted);
    }

    long tunnels() {
      return transport.tally.tunnels.get();
    }
  }

  @AfterEach
  void stop() {
    loops.shutdownGracefully(0, 1, SECONDS);
    network.close();
  }

  @Test
  void aLinkIsCut_messagesGoRoundInOrderAndBothEndsHearOfTheLoss() throws Exception {
    Node a = start("a");
    Node b = start("b");
    start("relay");
    AtomicLong toB = a.streamTo("b");
    b.awaitNews(toB);
    AtomicLong toA = b.streamTo("a");
    a.awaitNews(toA);

    network.cut("a", "b");
    b.awaitNews(toB);
    a.awaitNews(toA);
    // What the cut has held up now arrives, and is older than what has come round.
    network.heal();
    eventually(() -> a.tunnels() + b.tunnels() == 0);
    b.awaitNews(toB);

    assertThat(List.of(a, b)).allMatch(end -> end.gaps.get() > 0 && end.losses.get() > 0);
    assertThat(List.of(a, b)).allMatch(end -> end.disorders.get() == 0);
  }

  @Test
  void theCutHeals_theLinkGoesDirectAgainAndNothingIsLostOrOvertaken() throws Exception {
    Node a = start("a");
    Node b = start("b");
    start("relay");
    network.cut("a", "b");
    AtomicLong toB = a.streamTo("b");
    b.awaitNews(toB);
    AtomicLong toA = b.streamTo("a");
    a.awaitNews(toA);
    List.of(a.gaps, a.losses, b.gaps, b.losses).forEach(count -> count.set(0));

    network.heal();
    eventually(() -> a.tunnels() + b.tunnels() == 0);
    b.awaitNews(toB);
    a.awaitNews(toA);

    assertThat(List.of(a.gaps, a.losses, a.disorders, b.gaps, b.losses, b.disorders))
        .allMatch(count -> count.get() == 0);
  }

  @Test
  void hellosGetThroughButTheirAnswersDoNot_theLinkStaysOnItsDetour() throws Exception {
    Node a = start("a");
    Node b = start("b");
    start("relay");
    network.cutOneWay("b", "a");
    b.awaitNews(a.streamTo("b"));
    AtomicLong toA = b.streamTo("a");
    a.awaitNews(toA);
    eventually(() -> a.tunnels() == 1);
    a.awaitNews(toA);
    List.of(a.gaps, a.losses).forEach(count -> count.set(0));

    // Time for a direct attempt to reach b, and to be given up.
    Thread.sleep(Duration.ofSeconds(6));
    a.awaitNews(toA);

    assertThat(List.of(a.gaps, a.losses, a.disorders)).allMatch(count -> count.get() == 0);
  }

  @Test
  void thePeerSentOnAConnectionThatWeNeverHeard_weAreToldOfTheLoss() throws Exception {
    Node a = start("a");
    Node b = start("b");
    start("relay");
    network.cutOneWay("b", "a");
    a.lastSender = "b";
    a.streamTo("b");
    eventually(
        () ->
            b.transport.linksTo("a").stream().anyMatch(link -> link.connections.current() != null));

    a.awaitNews(b.streamTo("a"));

    assertThat(a.losses.get()).isPositive();
  }

  @Test
  void aLinkPassesOnlyHeartbeats_largeMessagesGoRound_andStayOnTheirDetour() throws Exception {
    Node a = start("a");
    Node b = start("b");
    start("relay");
    heartbeats(a, b);
    heartbeats(b, a);
    network.dropLargePackets("a", "b");
    network.dropLargePackets("b", "a");

    loop.scheduleAtFixedRate(() -> a.send("b", LARGE), 0, 100, MILLISECONDS);

    eventually(() -> b.others.contains(LARGE));
    AtomicLong toB = a.streamTo("b");
    b.awaitNews(toB);
    b.gaps.set(0);
    // Time for a direct attempt, which must not draw the link back.
    Thread.sleep(Duration.ofSeconds(3));
    b.awaitNews(toB);
    assertThat(b.gaps).hasValue(0);
  }

  /** The sender keeps hearing its peer on the same connection, so only the peer can notice. */
  @Test
  void largePacketsAreDroppedInOneDirection_largeMessagesGoRound() throws Exception {
    Node a = start("a");
    Node b = start("b");
    start("relay");
    heartbeats(a, b);
    heartbeats(b, a);
    a.awaitNews(b.streamTo("a"));
    network.dropLargePackets("a", "b");

    loop.scheduleAtFixedRate(() -> a.send("b", LARGE), 0, 100, MILLISECONDS);

    eventually(() -> b.others.contains(LARGE));
  }

  @Test
  void aPeerSendsASmallProbe_theAnswerThatCrossesOtherLinksIsSmallToo() throws Exception {
    Node edge = start("edge", Role.EDGE);
    Node relay = start("relay", Role.STORE);
    start("store", Role.STORE);
    var probe = Relayed.newBuilder().setTo("store").setProbe(RouteProbe.getDefaultInstance());
    Relayed question = probe.build();
    AtomicLong relayedBytes = relay.transport.tally.relayedBytes;

    loop.execute(() -> edge.transport.linkTo("relay", TrafficClass.GENERAL).relay(question));

    eventually(() -> relayedBytes.get() > question.getSerializedSize());
    assertThat(relayedBytes).hasValueLessThan(100);
  }

  @Test
  void aLeadersEntriesDoNotPassAndThereIsNoDetour_itsHeartbeatsStopToo() throws Exception {
    Node leader = start("leader");
    Node follower = start("follower");
    AtomicLong heardNanos = heartbeats(leader, follower);
    heartbeats(follower, leader);
    var entries = RaftMessage.Call.newBuilder().setHasEntries(true).setBody(LARGE.getArguments());
    RaftMessage append = RaftMessage.newBuilder().setCall(entries).build();
    leader.send("follower", append);
    eventually(() -> follower.others.contains(append));
    network.dropLargePackets("leader", "follower");

    loop.scheduleAtFixedRate(() -> leader.send("follower", append), 0, 100, MILLISECONDS);

    eventually(() -> System.nanoTime() - heardNanos.get() > SECONDS.toNanos(3));
  }

  @Test
  void aRouteLosesHalfItsPackets_messagesGoRound_untilPathTestsLoseNone() throws Exception {
    Node a = start("a");
    Node b = start("b");
    Node relay = start("relay", Role.STORE);
    relay.awaitNews(a.streamTo("relay"));
    AtomicLong toA = b.streamTo("a");
    a.awaitNews(toA);

    Future<?> losing = losePackets(a, "b");

    eventually(() -> a.tunnels() > 0);
    a.awaitNews(toA);
    losing.cancel(false);
    eventually(() -> a.tunnels() + b.tunnels() == 0);
    a.awaitNews(toA);
    assertThat(a.disorders).hasValue(0);
  }

  @Test
  void aLossyRouteIsAllThatIsLeft_itIsUsedAgain() throws Exception {
    Node a = start("a");
    Node b = start("b");
    Node third = start("third", Role.STORE);
    third.awaitNews(a.streamTo("third"));
    AtomicLong toB = a.streamTo("b");
    b.awaitNews(toB);
    var _ = losePackets(a, "b");
    eventually(() -> a.tunnels() > 0);

    network.cut("third", "a");
    network.cut("third", "b");

    eventually(() -> a.tunnels() == 0);
    b.awaitNews(toB);
  }

  /** Expected to fail: see journal/bugs/lossy-region-keeps-its-objects.md. */
  @Test
  void detoursAreForbidden_aLossyRouteIsHeldDown_expectedToFail() throws Exception {
    Node a = start("a");
    Node b = start("b");
    a.transport.forbidDetours();
    start("third", Role.STORE).awaitNews(a.streamTo("third"));
    b.awaitNews(a.streamTo("b"));

    var _ = losePackets(a, "b");
    Thread.sleep(Duration.ofSeconds(6));

    assertThat(isHeldDown(a, "b")).isFalse();
  }

  /** Expected to fail: see journal/bugs/lossy-region-keeps-its-objects.md. */
  @Test
  void aRouteKeepsStallingBeyondAProxy_itIsHeldDown_expectedToFail() throws Exception {
    Node a = start("a");
    Node b = start("b");
    start("third", Role.STORE).awaitNews(a.streamTo("third"));
    b.awaitNews(a.streamTo("b"));

    for (int i = 0; i < 4; i++) {
      network.cut("a", "b");
      Thread.sleep(1400);
      network.heal();
      Thread.sleep(100);
    }

    assertThat(isHeldDown(a, "b")).isFalse();
  }

  private boolean isHeldDown(Node node, String peer) throws Exception {
    return loop.submit(() -> node.transport.lossyRoutes.isHeldDown(peer)).get();
  }

  /** Loopback loses nothing, so this speaks for the kernel, of connections and of path tests. */
  private Future<?> losePackets(Node from, String to) {
    Runnable report =
        () -> {
          from.transport.lossyRoutes.counted(to, new PacketCounts(100, 100));
          from.transport.lossyRoutes.tried(to, new PacketCounts(1, 1));
        };
    return loop.scheduleAtFixedRate(report, 0, 100, MILLISECONDS);
  }

  /** They have a connection of their own. Returns when the last was heard. */
  private AtomicLong heartbeats(Node from, Node to) {
    var heardNanos = new AtomicLong();
    Address receiver = Address.raft(to.info.getId());
    to.transport.register(receiver, (_, _) -> heardNanos.set(System.nanoTime()));
    Outbox outbox = from.transport.outbox(Address.raft(from.info.getId()));
    loop.scheduleAtFixedRate(
        () -> outbox.send(receiver, RaftMessage.getDefaultInstance()), 0, 200, MILLISECONDS);
    eventually(() -> heardNanos.get() != 0);
    return heardNanos;
  }

  @Test
  void theRelayIsLostToo_anotherTakesOver() throws Exception {
    Node a = start("a");
    Node b = start("b");
    start("first");
    Node second = start("second");
    network.cut("a", "b");
    network.cut("second", "b");
    AtomicLong toB = a.streamTo("b");
    b.awaitNews(toB);
    long relayedBefore = second.transport.tally.relayedBytes.get();

    network.heal("second", "b");
    network.cut("first", "a");
    network.cut("first", "b");
    b.awaitNews(toB);

    assertThat(second.transport.tally.relayedBytes.get()).isGreaterThan(relayedBefore);
    assertThat(b.disorders).hasValue(0);
  }

  @Test
  void theSecondLegStalls_theRelayTakesNoMoreThanAWindowAndNothingIsLost() throws Exception {
    Node a = start("a");
    Node b = start("b");
    Node relay = start("relay");
    network.cut("a", "b");
    b.awaitNews(a.streamTo("b"));
    Call mebibyte = Call.newBuilder().setArguments(ByteString.copyFrom(new byte[1 << 20])).build();
    int count = 5 * (Tunnel.WINDOW_BYTES >> 20);

    network.cutOneWay("relay", "b");
    for (int i = 0; i < count; i++) {
      a.send("b", mebibyte);
    }
    AtomicLong relayed = relay.transport.tally.relayedBytes;
    eventually(() -> relayed.get() >= Tunnel.WINDOW_BYTES / 2);
    Thread.sleep(200);
    long relayedWhileStalled = relayed.get();
    network.heal("relay", "b");

    eventually(() -> b.others.size() == count);
    assertThat(relayedWhileStalled).isLessThan(Tunnel.WINDOW_BYTES + (1 << 20));
  }

  @Test
  void manyPeersAreDead_fewProbesAreSentAndTheRelaysSendNoneOfTheirOwn() throws Exception {
    Node a = start("a");
    List<Node> relays = List.of(start("one"), start("other"));
    relays.forEach(relay -> relay.awaitNews(a.streamTo(relay.info.getId())));
    long startNanos = System.nanoTime();

    for (int i = 0; i < 300; i++) {
      var dead = NodeInfo.newBuilder().setId("dead-" + i).setRegion("lost");
      nodes.forEach(node -> node.transport.locate(dead.setAddress("127.0.0.1:1").build()));
      a.send(dead.getId(), Echo.getDefaultInstance());
    }
    eventually(() -> a.transport.tally.routeProbes.get() >= 16);

    long probes = a.transport.tally.routeProbes.get();
    assertThat((double) probes).isLessThan(10 + 5 * (System.nanoTime() - startNanos) / 1e9);
    assertThat(relays).allMatch(relay -> relay.transport.tally.routeProbes.get() == 0);
    assertThat(a.tunnels()).isZero();
  }

  @Test
  void anEdgeGoesThroughAStore_itIsStillHeldToItsOwnCertificate() throws Exception {
    authority = CertificateAuthority.create(folder.resolve("ca"), Duration.ofDays(1));
    Node edge = start("edge", Role.EDGE);
    Node store = start("store", Role.STORE);
    start("relay", Role.STORE, Role.HOST);
    network.cut("edge", "store");
    AtomicLong sent = edge.streamTo("store");
    store.awaitNews(sent);

    edge.send("store", Batch.getDefaultInstance());
    store.awaitNews(sent);

    assertThat(store.lastSender).isEqualTo("edge");
    assertThat(store.others).isEmpty();
    assertThat(store.transport.tally.refusedMessages).hasValue(1);
  }

  @Test
  void aSecondProcessUnderOneIdComesThroughARelay_itIsDismissed() throws Exception {
    Node peer = start("peer");
    Node original = start("twice");
    peer.awaitNews(original.streamTo("peer"));
    // The relay never meets the original, and the twin's address for the peer leads nowhere.
    Node relay = new Node("relay", Role.HOST);
    Node twin = new Node("twice", Role.HOST);
    relay.transport.locate(peer.info);
    twin.transport.locate(relay.info);
    twin.transport.locate(peer.info.toBuilder().setAddress("127.0.0.1:1").build());

    loop.scheduleAtFixedRate(
        () -> twin.send("peer", Batch.getDefaultInstance()), 0, 100, MILLISECONDS);

    assertThat(twin.transport.dismissal().get()).contains("another process has the id twice");
    assertThat(peer.others).isEmpty();
    assertThat(original.transport.dismissal()).isNotDone();
  }

  @Test
  void theOnlyThirdNodeForbidsDetours_itPassesNothingOn() throws Exception {
    Node a = start("a");
    Node b = start("b");
    start("relay").transport.forbidDetours();
    network.cut("a", "b");

    a.streamTo("b");
    eventually(() -> a.transport.tally.routeProbes.get() >= 4);

    assertThat(b.newest).hasValue(0);
  }

  private Node start(String id) throws Exception {
    return start(id, Role.HOST);
  }

  /** The new node and those before it know each other's addresses, as if from the map. */
  private Node start(String id, Role... roles) throws Exception {
    var node = new Node(id, roles);
    for (Node other : nodes) {
      other.transport.locate(node.info);
      node.transport.locate(other.info);
    }
    nodes.add(node);
    return node;
  }

  private static void eventually(Callable<Boolean> condition) {
    await().pollInterval(20, MILLISECONDS).atMost(40, SECONDS).until(condition);
  }
}
