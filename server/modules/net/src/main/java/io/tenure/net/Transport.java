package io.tenure.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.Message;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.util.AttributeKey;
import io.tenure.flow.Limiter;
import io.tenure.loop.Loop;
import io.tenure.security.peers.Warrants;
import io.tenure.wire.Address;
import io.tenure.wire.Dismissal;
import io.tenure.wire.Hello;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Outbox;
import io.tenure.wire.Receiver;
import java.net.InetSocketAddress;
import java.net.NoRouteToHostException;
import java.net.UnknownHostException;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's end of the network. Receivers are called on its thread, and must not block. */
public final class Transport {
  private static final Logger log = LoggerFactory.getLogger(Transport.class);
  private static final int CONNECT_MILLIS = 1500;

  /** Enough for a handshake at any distance, and less than a joining node waits for a seed. */
  private static final int SEARCH_MILLIS = 2000;

  static final WriteBufferWaterMark BUFFER = new WriteBufferWaterMark(1 << 20, 2 << 20);
  private static final long LONGEST_PAUSE_NANOS = 1 << 20;
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final long BACKED_UP_BYTES = Math.min(32 << 20, HEAP_BYTES / 16);
  static final long MAX_QUEUED_BYTES = HEAP_BYTES / 4;

  /** However small the heap, the largest entry must be able to wait for each of its followers. */
  private static final int LARGEST_FRAMES_QUEUED = 3;

  /**
   * A cluster of so many nodes keeps every link, and so never waits for a new one. In a larger one
   * even a node with few links lets them go, or every seed would have a thousand.
   */
  static final int LINKS_ALWAYS_KEPT = 32;

  private record Route(String peer, TrafficClass trafficClass) {}

  /** The address that a connection was dialled to, unless the peer or a relay opened it. */
  static final AttributeKey<String> DIALLED_ADDRESS = AttributeKey.valueOf("dialledAddress");

  /** The id that is expected at that address. It is empty for a seed, which may be any node. */
  static final AttributeKey<String> CALLEE = AttributeKey.valueOf("callee");

  /** Set on a connection that is dialled only to try its route. See {@link LossyRoutes}. */
  static final AttributeKey<Boolean> IS_PATH_TEST = AttributeKey.valueOf("isPathTest");

  public final Tally tally = new Tally();
  public final ClusterFilter clusters = new ClusterFilter();
  public final RequiredFormat requiredFormat = new RequiredFormat();

  final int ticksWhenUnused;

  public final Warrants warrants;

  final NodeInfo self;
  final Detours detours;
  final LossyRoutes lossyRoutes;
  final PeerQuotas quotas = new PeerQuotas();

  private final EventLoop loop;
  private final Handshakes handshakes;
  private final ToLongFunction<String> delayNanosByRegion;
  private final Map<Integer, Receiver> receivers = new ConcurrentHashMap<>();
  private final Map<Route, Link> links = new ConcurrentHashMap<>();
  private final Map<String, NodeInfo> nodes = new ConcurrentHashMap<>();
  private final Map<String, IncarnationGuard> incumbencies = new HashMap<>();
  final OwnClaim ownClaim = new OwnClaim();
  private final long process = new SecureRandom().nextLong();
  private final CompletableFuture<String> dismissal = new CompletableFuture<>();
  private volatile Function<NodeInfo, Optional<String>> objection = _ -> Optional.empty();
  private String lastStranger = "";
  private Set<String> warm = Set.of();
  private long nearestNanos;
  private volatile boolean isSilent;

  /** The delays make regions on one machine seem far apart; in production they are zero. */
  public Transport(NodeInfo self, EventLoop loop, ToLongFunction<String> delayNanosByRegion) {
    this(self, loop, delayNanosByRegion, Silence.TICKS_WHEN_UNUSED);
  }

  Transport(
      NodeInfo self,
      EventLoop loop,
      ToLongFunction<String> delayNanosByRegion,
      int ticksWhenUnused) {
    this.ticksWhenUnused = ticksWhenUnused;
    this.self = self;
    this.loop = loop;
    this.warrants = new Warrants(self);
    this.handshakes = new Handshakes(self.getId(), tally, requiredFormat, warrants);
    this.delayNanosByRegion = delayNanosByRegion;
    this.detours = new Detours(this, loop);
    this.lossyRoutes = new LossyRoutes(this, loop);
  }

  /** The loop of the links, for logic that should share their thread. It must never block. */
  public Loop loop() {
    return NettyLoop.of(loop);
  }

  public OlderPeers olderPeers() {
    return handshakes.olderPeers;
  }

  /** This node then neither takes a detour nor relays one for others. */
  public void forbidDetours() {
    detours.forbid();
  }

  /** Every link then needs mutual TLS. Call it before this node listens or dials. */
  public void requireTls(Supplier<NodeCredentials> credentials) {
    handshakes.requireTls(credentials, loop);
  }

  public void listen(InetSocketAddress address) {
    Sockets.bindForLinks(
        new ServerBootstrap()
            .group(loop)
            .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, BUFFER)
            .childHandler(pipeline(null)),
        address);
  }

  /** For a node that is about to halt. It hears and sends nothing more. */
  public void fallSilent() {
    isSilent = true;
  }

  public void register(Address address, Receiver receiver) {
    receivers.put(address.mailbox(), receiver);
  }

  /** An outbox that only this loop's tasks may use. */
  public Outbox outboxOfLoop(Address from, Loop sender) {
    return new GatheringOutbox(sender, outbox(from));
  }

  public Outbox outbox(Address from) {
    return new Outbox() {
      @Override
      public void send(Address to, Message message) {
        if (isSilent) {
          return;
        }
        if (!to.node().equals(self.getId())) {
          linkTo(to.node(), TrafficClass.of(message))
              .send(new Frame(to.mailbox(), from.mailbox(), message));
        } else if (receivers.containsKey(to.mailbox())) {
          receivers.get(to.mailbox()).receive(from, message);
        }
      }

      @Override
      public void sendAll(Address to, List<Message> messages) {
        if (isSilent) {
          return;
        }
        if (!to.node().equals(self.getId())) {
          Frame.pack(
              to.mailbox(),
              from.mailbox(),
              messages,
              frame -> linkTo(to.node(), TrafficClass.of(frame.message())).send(frame));
        } else if (receivers.containsKey(to.mailbox())) {
          receivers.get(to.mailbox()).receiveAll(from, messages);
        }
      }

      @Override
      public boolean hasRoomFor(Address to, int messageBytes) {
        return messageBytes <= Limiter.SMALL_BYTES || !isBackedUp(to);
      }
    };
  }

  private boolean isBackedUp(Address to) {
    Link link = links.get(new Route(to.node(), TrafficClass.GENERAL));
    if (link == null) {
      return receivers.get(to.mailbox()) instanceof Mailbox mailbox && mailbox.isBackedUp();
    }
    return link.queuedBytes() > BACKED_UP_BYTES
        || (link.queuedBytes() > Limiter.SMALL_BYTES && queuedBytes() > MAX_QUEUED_BYTES / 2);
  }

  public long queuedBytes() {
    return links.values().stream().mapToLong(Link::queuedBytes).sum();
  }

  /**
   * How long the loop may leave its sockets unread, when it is busy. A lone client's calls come
   * further apart than this, so it never waits. Only the loop's own thread may ask.
   */
  public long patienceNanos() {
    return Math.min(2 * nearestNanos, LONGEST_PAUSE_NANOS);
  }

  void measured(long roundTripNanos) {
    nearestNanos = nearestNanos == 0 ? roundTripNanos : Math.min(nearestNanos, roundTripNanos);
  }

  /**
   * Whether the peer has lately spoken as a host, and not just as a relay or an echo. For the
   * loop's thread only.
   */
  public boolean isHostInUse(String peer) {
    Link link = links.get(new Route(peer, TrafficClass.GENERAL));
    return link != null && link.connections.isHostInUse();
  }

  /** Connects to these, and spares their links until the next call. For the loop's thread only. */
  public void keepWarm(Set<String> peers) {
    warm = peers;
    for (String peer : peers) {
      linkTo(peer, TrafficClass.GENERAL).connections.keepWarm();
      // Two followers say nothing to each other until one of them must be elected and then append.
      Link control = links.get(new Route(peer, TrafficClass.RAFT_CONTROL));
      if (control != null) {
        // A peer that cannot be reached need not be dialled once more for the log.
        (control.connections.isConnected() ? linkTo(peer, TrafficClass.RAFT_LOG) : control)
            .connections.keepWarm();
      }
    }
  }

  boolean canDoWithout(String peer) {
    return !warm.contains(peer) && nodes.size() > LINKS_ALWAYS_KEPT;
  }

  /** Each link is bounded, but there may be hundreds. The one that is furthest behind goes. */
  void trimLinks() {
    long largestBytes = links.values().stream().mapToLong(Link::largestBytes).max().orElse(0);
    if (queuedBytes() > Math.max(MAX_QUEUED_BYTES, LARGEST_FRAMES_QUEUED * largestBytes)) {
      links.values().stream()
          .max(Comparator.comparingLong(Link::queuedBytes))
          .orElseThrow()
          .reset();
    }
  }

  /** From now on, nodes of any other cluster are turned away. */
  public void belongTo(String cluster) {
    clusters.belongTo(cluster);
  }

  /** A new process to which the map objects is dismissed before it can replace a running one. */
  public void screenNewcomers(Function<NodeInfo, Optional<String>> objection) {
    this.objection = objection;
  }

  /** One that has a map has checked itself, perhaps against a later one than this node's. */
  Optional<String> objectionTo(Hello hello) {
    return hello.getCluster().isEmpty() ? objection.apply(hello.getNode()) : Optional.empty();
  }

  boolean isJoining() {
    return clusters.own().isEmpty();
  }

  /** Notes where a node is. Its hello, if it dials us, does the same. */
  public void locate(NodeInfo node) {
    Sockets.parse(node.getAddress()); // A bad address fails here, and not at every later dial.
    nodes.put(node.getId(), node);
  }

  Map<String, NodeInfo> nodes() {
    return nodes;
  }

  /**
   * Makes one attempt to connect to a seed, and says which node is at the address. It fails while
   * that node's claim to its id is undecided.
   */
  public CompletableFuture<NodeInfo> meet(String address) {
    clusters.addSeed(address);
    return connect(address, /* callee= */ "", TrafficClass.GENERAL, /* isPathTest= */ false);
  }

  private CompletableFuture<NodeInfo> connect(
      String address, String callee, TrafficClass trafficClass, boolean isPathTest) {
    var met = new CompletableFuture<NodeInfo>();
    new Bootstrap()
        .group(loop)
        .channelFactory(Sockets::newChannel)
        .resolver(BackgroundResolver.INSTANCE)
        .attr(TrafficClass.DIALLED_FOR, trafficClass)
        .attr(DIALLED_ADDRESS, address)
        .attr(CALLEE, callee)
        .attr(IS_PATH_TEST, isPathTest)
        .option(ChannelOption.ALLOCATOR, ScratchAllocator.INSTANCE)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
        .option(ChannelOption.WRITE_BUFFER_WATER_MARK, BUFFER)
        .handler(pipeline(met))
        .connect(Sockets.parse(address))
        .addListener(
            connected -> {
              if (!connected.isSuccess()) {
                met.completeExceptionally(connected.cause());
              }
            });
    return met;
  }

  CompletableFuture<NodeInfo> dial(String peer, TrafficClass trafficClass) {
    if (lossyRoutes.isHeldDown(peer)) {
      return CompletableFuture.failedFuture(new NoRouteToHostException(peer));
    }
    NodeInfo node = nodes.get(peer);
    return node != null
        ? connect(node.getAddress(), peer, trafficClass, /* isPathTest= */ false)
        : CompletableFuture.failedFuture(new UnknownHostException(peer));
  }

  /** Done at once if the peer is known at no other address, and otherwise within two seconds. */
  Future<?> dialIfElsewhere(String peer, String address) {
    NodeInfo known = nodes.get(peer);
    if (known == null || known.getAddress().equals(address)) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<NodeInfo> attempt = dial(peer, TrafficClass.GENERAL);
    loop.schedule(() -> attempt.cancel(false), SEARCH_MILLIS, MILLISECONDS);
    return attempt;
  }

  CompletableFuture<NodeInfo> dialPathTest(String peer) {
    return connect(
        nodes.get(peer).getAddress(), peer, TrafficClass.CHECKPOINTS, /* isPathTest= */ true);
  }

  Hello hello() {
    return Hello.newBuilder()
        .setNode(self)
        .setCluster(clusters.own())
        .setProcess(process)
        .setStartedMillis(ownClaim.startedMillis)
        .setIsEstablished(ownClaim.isEstablished(System.nanoTime()))
        .setRequiredFormat(requiredFormat.get())
        .build();
  }

  /** Whether it is another node of this cluster, or may become one. */
  boolean isPeer(Hello hello) {
    NodeInfo peer = hello.getNode();
    String theirs = hello.getCluster();
    if (clusters.isForeign(theirs, hello.getProcess())) {
      if ((!isJoining() || clusters.isUnexpected(theirs)) && !lastStranger.equals(theirs)) {
        lastStranger = theirs;
        log.warn(
            "Turning away {} at {}: it is of another cluster", peer.getId(), peer.getAddress());
      }
      return false;
    }
    return !peer.getId().equals(self.getId());
  }

  /**
   * Whether a node of this cluster wants another node, which once had this address. A node that has
   * no map takes such calls, since they tell it that there is a cluster.
   */
  boolean isMeantForAnother(Hello hello) {
    return !hello.getCallee().isEmpty()
        && !hello.getCallee().equals(self.getId())
        && !isJoining()
        && hello.getCluster().equals(clusters.own());
  }

  IncarnationGuard incumbencyOf(String peer) {
    return incumbencies.computeIfAbsent(peer, _ -> new IncarnationGuard());
  }

  /** Returns the link that a new connection belongs to. */
  Link admit(Hello hello, TrafficClass trafficClass) {
    locate(hello.getNode());
    handshakes.olderPeers.admitted(hello.getNode().getId());
    return linkTo(hello.getNode().getId(), trafficClass);
  }

  /** Completes, with the reason, if a peer finds that another process has this node's id. */
  public CompletableFuture<String> dismissal() {
    return dismissal;
  }

  void dismissedBy(String peer, Dismissal notice) {
    if (notice.getProcess() == process) {
      dismissal.complete(
          notice.getObjection().isEmpty()
              ? "another process has the id %s, says %s; every node needs an --id of its own"
                  .formatted(self.getId(), peer)
              : "%s, says %s".formatted(notice.getObjection(), peer));
    } else {
      ownClaim.replacedAnother();
    }
  }

  void deliver(Address from, Frame frame) {
    Receiver receiver = receivers.get(frame.to());
    if (receiver == null || isSilent) {
      return;
    }
    if (frame.messages().size() == 1) {
      receiver.receive(from, frame.message());
    } else {
      receiver.receiveAll(from, frame.messages());
    }
  }

  /** Tells those whose messages the link carries. A download notices a lost piece by itself. */
  void reportLoss(String peer, TrafficClass trafficClass) {
    int raftMailbox = Address.raft(peer).mailbox();
    receivers.forEach(
        (mailbox, receiver) -> {
          boolean isAffected =
              switch (trafficClass) {
                case GENERAL -> mailbox != raftMailbox;
                case RAFT_CONTROL, RAFT_LOG -> mailbox == raftMailbox;
                case CHECKPOINTS -> false;
              };
          if (isAffected) {
            receiver.linkLost(peer);
          }
        });
  }

  long delayNanosTo(String region) {
    return delayNanosByRegion.applyAsLong(region);
  }

  /** Null if there has never been one. */
  Link existingLinkTo(String peer, TrafficClass trafficClass) {
    return links.get(new Route(peer, trafficClass));
  }

  List<Link> linksTo(String peer) {
    return Stream.of(TrafficClass.values())
        .map(trafficClass -> existingLinkTo(peer, trafficClass))
        .filter(Objects::nonNull)
        .toList();
  }

  Link linkTo(String peer, TrafficClass trafficClass) {
    Route route = new Route(peer, trafficClass);
    Link link = links.get(route);
    return link != null
        ? link
        : links.computeIfAbsent(route, _ -> new Link(this, peer, trafficClass, loop));
  }

  /** The future is null for a connection that the peer dials. */
  ChannelInitializer<Channel> pipeline(CompletableFuture<NodeInfo> met) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        handshakes.install(channel, met);
        if (met == null) {
          channel.pipeline().addLast(new ReporterIntake(Transport.this));
        }
        channel
            .pipeline()
            .addLast(new Connection(Transport.this, met == null ? null : met::complete));
      }
    };
  }
}
