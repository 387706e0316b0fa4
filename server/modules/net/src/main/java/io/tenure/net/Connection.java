package io.tenure.net;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.CorruptedFrameException;
import io.tenure.loop.Fatal;
import io.tenure.net.detour.PacketCounts;
import io.tenure.security.tokens.TokenKey;
import io.tenure.wire.Address;
import io.tenure.wire.Dismissal;
import io.tenure.wire.Farewell;
import io.tenure.wire.Hello;
import io.tenure.wire.KeepAlive;
import io.tenure.wire.LossNotice;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Relayed;
import io.tenure.wire.Role;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One TCP connection or {@link Tunnel}: the exchange of hellos, then frames and a watch for
 * silence, then farewells.
 */
final class Connection extends SimpleChannelInboundHandler<Frame>
    implements IncarnationGuard.Claim {
  private static final Logger log = LoggerFactory.getLogger(Connection.class);

  private static final long TICK_NANOS = 1_000_000_000;

  /** A connection sends about one of its own a second. More wait only if the peer reads none. */
  static final int MOST_UNSENT_OWN_FRAMES = 1024;

  private final Transport transport;
  private final Consumer<NodeInfo> met;
  private final long sinceNanos = System.nanoTime();
  private final Silence silence;
  private Channel channel;
  private FrameDecoder decoder;
  private int heldBytes;
  private int unsentOwnFrames;
  private TrafficClass trafficClass;
  private Link link;
  private String peer;
  private String peerAddress;
  private String peerCluster;
  private long peerProcess;
  private long peerStartedMillis;
  private boolean isPeerEstablished;
  private boolean isPeerTrusted;
  private int peerNewestFormat;
  private int peerRequiredFormat;
  private int namedFormat;
  private Optional<TokenKey> namedKey = Optional.empty();
  private boolean hasNamedCluster;
  private boolean isConfirmed;
  private long roundTripNanos;
  private PacketCounts packets = PacketCounts.NONE;
  private boolean saidFarewell;
  private boolean hasParted;
  private boolean hasPaddedInThisTick;
  private CompletableFuture<?> replacement = CompletableFuture.completedFuture(null);

  /**
   * If we dialled, {@code met} hears who answered, unless its claim to its id is undecided. It is
   * null if the peer dialled.
   */
  Connection(Transport transport, Consumer<NodeInfo> met) {
    super(false);
    this.transport = transport;
    this.met = met;
    this.silence = new Silence(transport.ticksWhenUnused);
  }

  Channel channel() {
    return channel;
  }

  /** The least of the kernel's estimates, since late answers swell them. 0 if it makes none. */
  long roundTripNanos() {
    return roundTripNanos;
  }

  @Override
  public long process() {
    return peerProcess;
  }

  @Override
  public long startedMillis() {
    return peerStartedMillis;
  }

  @Override
  public boolean isEstablished() {
    return isPeerEstablished;
  }

  @Override
  public void close() {
    channel.close();
  }

  @Override
  public long sinceNanos() {
    return sinceNanos;
  }

  @Override
  public void challenge(long rival) {
    askForSignOfLife(KeepAlive.newBuilder().setRival(rival).build());
  }

  /** A process that we have dialled is where this node expects the id to be. */
  @Override
  public Future<?> seekRival() {
    return wasDialled()
        ? CompletableFuture.completedFuture(null)
        : transport.dialIfElsewhere(peer, peerAddress);
  }

  boolean isHostInUse() {
    return silence.isHostInUse();
  }

  boolean isParting() {
    return saidFarewell;
  }

  boolean wasDialled() {
    return met != null;
  }

  boolean isTunnel() {
    return channel instanceof Tunnel;
  }

  /** The relay's id, or an empty string for a direct connection. */
  String route() {
    return channel instanceof Tunnel tunnel ? tunnel.key.leg().peer : "";
  }

  boolean isQuiet() {
    return silence.isQuiet();
  }

  boolean isOverdue() {
    return silence.isOverdue();
  }

  /** If the route passes only small packets, nothing more gets through after this. */
  void testRoute() {
    send(Frame.of(padded(KeepAlive.newBuilder())));
  }

  /** Once in a tick is enough, and a peer cannot make this node send much. */
  private KeepAlive padded(KeepAlive.Builder keepAlive) {
    if (!hasPaddedInThisTick) {
      hasPaddedInThisTick = true;
      keepAlive.setPadding(Padding.BYTES);
    }
    return keepAlive.build();
  }

  /** Dials the peer again, and gives this connection up only once the new one carries the link. */
  void replace() {
    if (link != null && !saidFarewell && replacement.isDone()) {
      replacement = transport.dial(peer, trafficClass).thenRun(this::sayFarewell);
    }
  }

  void tellOfLoss() {
    send(Frame.of(LossNotice.getDefaultInstance()));
  }

  void write(ByteBuf frames) {
    if (isPeerTooOld()) {
      frames.release();
      // Not at once, since the link is in the middle of sending.
      channel.eventLoop().execute(channel::close);
      return;
    }
    // A peer that let us in as a node without a cluster must judge us again. And it must know of a
    // higher format before it gets anything in that format.
    Optional<TokenKey> key = transport.warrants.ownKey();
    if ((!hasNamedCluster && !transport.isJoining())
        || namedFormat < transport.requiredFormat.get()
        || !key.equals(namedKey)) {
      namedKey = key;
      Hello.Builder again = transport.hello().toBuilder();
      key.ifPresent(it -> again.setWarrant(it.warrant(transport.self.getId(), peer)));
      sendHello(again.build());
    }
    silence.sent();
    channel.writeAndFlush(frames, channel.voidPromise());
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    channel = context.channel();
    decoder = context.pipeline().get(FrameDecoder.class);
    transport.tally.connections.incrementAndGet();
    if (met != null) {
      trafficClass =
          Objects.requireNonNullElse(
              channel.attr(TrafficClass.DIALLED_FOR).get(), TrafficClass.GENERAL);
      String callee = Objects.requireNonNullElse(channel.attr(Transport.CALLEE).get(), "");
      sendHello(
          firstHello()
              .setTrafficClass(trafficClass.number)
              .setCallee(callee)
              .setIsPathTest(isOwnPathTest())
              .build());
    }
    scheduleTick();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Frame frame) {
    silence.heard();
    if (!channel.isActive()) {
      return;
    }
    if (link == null) {
      greet(frame);
    } else if (transport.clusters.isForeign(peerCluster, peerProcess)) {
      // One of us had no cluster when the connection was opened.
      channel.close();
    } else {
      learnRequiredFormat();
      if (isPeerTooOld()) {
        channel.close();
      } else {
        heed(frame);
      }
    }
  }

  /** An edge or a host is not believed, since a stolen key could then cut off half a cluster. */
  private void learnRequiredFormat() {
    if (peerRequiredFormat > transport.requiredFormat.get()
        && isPeerTrusted
        && !peerCluster.isEmpty()
        && peerCluster.equals(transport.clusters.own())) {
      transport.requiredFormat.raise(peerRequiredFormat);
    }
  }

  /** The prefaces keep such a peer out, unless the format has risen since they were sent. */
  private boolean isPeerTooOld() {
    return peerNewestFormat < transport.requiredFormat.get();
  }

  /** On a slow link one large frame takes seconds, and its parts show that the peer is alive. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (link != null && !saidFarewell) {
      silence.heard();
    }
    if (link != null && decoder != null && decoder.heldBytes() != heldBytes) {
      heldBytes = decoder.heldBytes();
      transport.quotas.hold(peer, channel, heldBytes);
    }
    context.fireChannelReadComplete();
  }

  private void heed(Frame frame) {
    if (!isConfirmed) {
      isConfirmed = true;
      transport.ownClaim.heardAt(System.nanoTime());
      transport
          .incumbencyOf(peer)
          .confirmed(this, System.nanoTime())
          .ifPresent(this::tellOfPredecessor);
    }
    switch (frame.message()) {
      // It may be kept, so it must be as small as the first.
      case Hello again when again.getSerializedSize() > FrameDecoder.MAX_HELLO_BYTES ->
          channel.close();
      case Hello again -> noteCluster(again);
      case KeepAlive keepAlive -> keptAlive(keepAlive);
      case Dismissal notice -> transport.dismissedBy(peer, notice);
      case Farewell farewell -> heardFarewell(farewell);
      case LossNotice _ -> transport.reportLoss(peer, trafficClass);
      case Relayed relayed -> heardRelayed(relayed);
      default -> deliver(frame);
    }
  }

  private void tellOfPredecessor(long process) {
    // With certificates, the peer would log this as forbidden if an edge or a host said it.
    if (isTrusted(transport.self)) {
      send(Frame.of(Dismissal.newBuilder().setProcess(process).build()));
    }
  }

  private static boolean isTrusted(NodeInfo node) {
    List<Role> roles = node.getRolesList();
    return roles.contains(Role.STORE) || roles.contains(Role.COORDINATOR);
  }

  private void heardRelayed(Relayed relayed) {
    if (!isTunnel()) {
      silence.used();
      transport.detours.receive(link, relayed);
    }
  }

  private void deliver(Frame frame) {
    var from = new Address(peer, frame.from());
    silence.used();
    link.connections.peerSentOn(this);
    if (from.isHost()) {
      silence.heardFromHost();
    }
    transport.deliver(from, frame);
  }

  private void keptAlive(KeepAlive keepAlive) {
    if (!keepAlive.getAnswer()) {
      var answer = KeepAlive.newBuilder().setAnswer(true).setRival(keepAlive.getRival());
      send(Frame.of(keepAlive.getPadding().isEmpty() ? answer.build() : padded(answer)));
    } else if (keepAlive.getRival() != 0) {
      transport.incumbencyOf(peer).turnAway(keepAlive.getRival());
    }
  }

  private void heardFarewell(Farewell farewell) {
    if (farewell.getAnswer()) {
      hasParted = saidFarewell;
      channel.close();
    } else {
      sayFarewell();
      send(Frame.of(Farewell.newBuilder().setAnswer(true).build()));
    }
  }

  void sayFarewell() {
    if (!saidFarewell) {
      saidFarewell = true;
      silence.asked();
      send(Frame.of(Farewell.getDefaultInstance()));
    }
  }

  private void greet(Frame frame) {
    if (!(frame.message() instanceof Hello hello)) {
      throw new CorruptedFrameException("the first frame is not a hello");
    }
    if (transport.isMeantForAnother(hello)) {
      // Without a hello, or the caller would move its link with this node to each such connection.
      channel.close();
      return;
    }
    boolean isPathTest = isOwnPathTest() || hello.getIsPathTest();
    if (!isPathTest && !isTunnel() && transport.lossyRoutes.isHeldDown(hello.getNode().getId())) {
      // Without a hello, so that the peer's attempt fails and it looks for a detour.
      channel.close();
      return;
    }
    if (met == null) {
      trafficClass = TrafficClass.requestedIn(hello);
      sendHello(firstHello().build());
    }
    peer = hello.getNode().getId();
    peerAddress = hello.getNode().getAddress();
    noteCluster(hello);
    peerProcess = hello.getProcess();
    peerStartedMillis = hello.getStartedMillis();
    isPeerEstablished = hello.getIsEstablished();
    isPeerTrusted = isTrusted(hello.getNode());
    peerNewestFormat = PrefaceExchange.newestFormatOfPeer(channel);
    if (isOwnPathTest()) {
      transport.lossyRoutes.tried(peer, Sockets.packetCounts(channel));
    } else if (!isPathTest && transport.isPeer(hello)) {
      Optional<String> objection = transport.objectionTo(hello);
      switch (objection.isPresent()
          ? IncarnationGuard.Verdict.DISMISSED
          : transport.incumbencyOf(peer).judge(this)) {
        case ADMITTED -> {
          link = transport.admit(hello, trafficClass);
          measureRoundTrip();
          link.connections.connected(this, hello.getNode().getRegion());
          transport.quotas.add(peer, channel);
        }
        case DISMISSED -> {
          log.warn(
              "Dismissing {} at {}: {}",
              peer,
              hello.getNode().getAddress(),
              objection.orElse("another process has its id"));
          var notice = Dismissal.newBuilder().setProcess(peerProcess);
          send(Frame.of(notice.setObjection(objection.orElse("")).build()));
        }
        case UNDECIDED -> {
          // Its address has not been noted, so an attempt to meet it must fail and be repeated.
          channel.close();
          return;
        }
      }
    }
    if (met != null) {
      met.accept(hello.getNode());
    }
    if (link == null) {
      channel.close();
    }
  }

  private boolean isOwnPathTest() {
    return Boolean.TRUE.equals(channel.attr(Transport.IS_PATH_TEST).get());
  }

  private void noteCluster(Hello hello) {
    peerCluster = hello.getCluster();
    peerRequiredFormat = hello.getRequiredFormat();
    String dialled = channel.attr(Transport.DIALLED_ADDRESS).get();
    transport.clusters.note(hello, Objects.requireNonNullElse(dialled, ""));
  }

  private Hello.Builder firstHello() {
    return transport.hello().toBuilder().setPadding(Padding.BYTES);
  }

  private void sendHello(Hello hello) {
    hasNamedCluster = !hello.getCluster().isEmpty();
    namedFormat = hello.getRequiredFormat();
    String preface = Objects.requireNonNullElse(channel.attr(PrefaceExchange.OWN_LINE).get(), "");
    send(Frame.of(hello.toBuilder().setPreface(preface).build()));
  }

  private void send(Frame frame) {
    if (unsentOwnFrames == MOST_UNSENT_OWN_FRAMES) {
      PeerQuotas.abort(channel);
      return;
    }
    unsentOwnFrames++;
    ByteBuf out = channel.alloc().buffer();
    frame.writeTo(out);
    transport.tally.wrote(1, out.readableBytes());
    channel
        .writeAndFlush(out)
        .addListener(_ -> unsentOwnFrames--)
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  private void tick() {
    if (!channel.isActive()) {
      return;
    }
    silence.tick();
    hasPaddedInThisTick = false;
    if (link == null ? silence.isTooLongForHello(transport.isJoining()) : silence.meansDeath()) {
      channel.close();
      return;
    }
    if (!silence.isIdle()) {
      measureRoundTrip();
      countPackets();
    }
    // Only the end that dialled can know that it wants the connection for later.
    if (met != null && !saidFarewell && silence.isLongUnused() && transport.canDoWithout(peer)) {
      sayFarewell();
    } else if (link != null && silence.callsForQuestion(saidFarewell)) {
      askForSignOfLife(KeepAlive.getDefaultInstance());
    } else if (link != null && silence.isOverdue()) {
      link.connections.noteSilence(route());
    } else if (link != null && !saidFarewell && silence.takeTurnToAcknowledge()) {
      send(Frame.of(KeepAlive.newBuilder().setAnswer(true).build()));
    }
    scheduleTick();
  }

  private void measureRoundTrip() {
    long nanos = Sockets.roundTripNanos(channel);
    if (nanos > 0 && (roundTripNanos == 0 || nanos < roundTripNanos)) {
      roundTripNanos = nanos;
      transport.measured(nanos);
    }
  }

  private void countPackets() {
    if (link != null) {
      PacketCounts before = packets;
      packets = Sockets.packetCounts(channel);
      transport.lossyRoutes.counted(peer, packets.since(before));
    }
  }

  /**
   * Ticks drift to the whole second, so that hundreds of connections wake the thread once. They do
   * so by small steps, and never by waiting longer, because time limits are counted in them.
   */
  private void scheduleTick() {
    long nowNanos = channel.eventLoop().ticker().nanoTime();
    long earlyNanos = Math.min(Math.floorMod(nowNanos, TICK_NANOS), TICK_NANOS / 10);
    channel.eventLoop().schedule(this::tick, TICK_NANOS - earlyNanos, NANOSECONDS);
  }

  private void askForSignOfLife(KeepAlive question) {
    silence.asked();
    send(Frame.of(question));
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (link != null && channel.isWritable()) {
      link.drain();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    transport.tally.connections.decrementAndGet();
    if (peer != null) {
      transport.incumbencyOf(peer).ended(this);
    }
    if (link != null) {
      link.connections.closed(this, hasParted);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Fatal.ifOutOfHeap(cause);
    if (!(cause instanceof IOException) && context.channel().isActive()) {
      log.warn("Closing the link with {}: {}", context.channel().remoteAddress(), cause.toString());
    }
    context.close();
  }
}
