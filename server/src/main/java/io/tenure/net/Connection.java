package io.tenure.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.CorruptedFrameException;
import io.tenure.loop.Fatal;
import io.tenure.wire.Dismissal;
import io.tenure.wire.Hello;
import io.tenure.wire.KeepAlive;
import io.tenure.wire.NodeInfo;
import java.io.IOException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One TCP connection: the exchange of hellos, then frames, and a watch for silence. */
final class Connection extends SimpleChannelInboundHandler<Frame> implements Incumbency.Claim {
  private static final Logger log = LoggerFactory.getLogger(Connection.class);

  // Silence is counted in ticks of a second, not by the clock, so that a process which was itself
  // frozen does not wake up and blame its peers.
  private static final int TICKS_FOR_HELLO = 3;
  private static final int TICKS_WHEN_IDLE = 10;
  private static final int TICKS_FOR_ANSWER = 3;

  private final Transport transport;
  private final Consumer<NodeInfo> met;
  private final long sinceNanos = System.nanoTime();
  private Channel channel;
  private Link link;
  private String peer;
  private String peerCluster;
  private long peerProcess;
  private boolean isConfirmed;
  private long roundTripNanos;
  private int silentTicks;
  private int unansweredTicks = -1;
  private boolean sentSinceHeard;

  /** If we dialled, {@code met} hears who answered. It is null if the peer dialled. */
  Connection(Transport transport, Consumer<NodeInfo> met) {
    super(false);
    this.transport = transport;
    this.met = met;
  }

  Channel channel() {
    return channel;
  }

  /** As the kernel last estimated it, or 0 if it does not say. */
  long roundTripNanos() {
    return roundTripNanos;
  }

  @Override
  public long process() {
    return peerProcess;
  }

  @Override
  public long sinceNanos() {
    return sinceNanos;
  }

  @Override
  public void challenge(long rival) {
    askForSignOfLife(KeepAlive.newBuilder().setRival(rival).build());
  }

  void write(ByteBuf frames) {
    sentSinceHeard = true;
    channel.writeAndFlush(frames, channel.voidPromise());
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    channel = context.channel();
    if (met != null) {
      ByteBuf preface = context.alloc().buffer();
      String self = transport.hello().getNode().getId();
      preface.writeCharSequence(FrameDecoder.PREFACE + self + "\n", US_ASCII);
      channel.write(preface, channel.voidPromise());
      send(Frame.of(transport.hello()));
    }
    context.executor().schedule(this::tick, 1, SECONDS);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Frame frame) {
    silentTicks = 0;
    unansweredTicks = -1;
    sentSinceHeard = false;
    if (!channel.isActive()) {
      return;
    }
    if (link == null) {
      greet(frame);
    } else if (transport.isForeign(peerCluster)) {
      // We had no cluster of our own when it said hello.
      channel.close();
    } else {
      heed(frame);
    }
  }

  private void heed(Frame frame) {
    if (!isConfirmed) {
      isConfirmed = true;
      transport.incumbencyOf(peer).confirmed(this, System.nanoTime());
    }
    switch (frame.message()) {
      case KeepAlive keepAlive -> keptAlive(keepAlive);
      case Dismissal notice -> transport.dismissedBy(peer, notice);
      default -> transport.deliver(peer, frame);
    }
  }

  private void keptAlive(KeepAlive keepAlive) {
    if (!keepAlive.getAnswer()) {
      send(Frame.of(keepAlive.toBuilder().setAnswer(true).build()));
    } else if (keepAlive.getRival() != 0) {
      transport.incumbencyOf(peer).dismiss(keepAlive.getRival());
    }
  }

  private void greet(Frame frame) {
    if (!(frame.message() instanceof Hello hello)) {
      throw new CorruptedFrameException("the first frame is not a hello");
    }
    if (met == null) {
      send(Frame.of(transport.hello()));
    }
    peer = hello.getNode().getId();
    peerCluster = hello.getCluster();
    peerProcess = hello.getProcess();
    if (transport.isPeer(hello)) {
      switch (transport.incumbencyOf(peer).judge(this)) {
        case ADMITTED -> {
          link = transport.admit(hello);
          link.connected(this, hello.getNode().getRegion());
        }
        case DISMISSED -> {
          log.warn(
              "Dismissing {} at {}: another process has its id",
              peer,
              hello.getNode().getAddress());
          send(Frame.of(Dismissal.newBuilder().setProcess(peerProcess).build()));
        }
        case UNDECIDED -> {}
      }
    }
    if (met != null) {
      met.accept(hello.getNode());
    }
    if (link == null) {
      channel.close();
    }
  }

  private void send(Frame frame) {
    ByteBuf out = channel.alloc().buffer();
    frame.writeTo(out);
    channel.writeAndFlush(out, channel.voidPromise());
  }

  private void tick() {
    if (!channel.isActive()) {
      return;
    }
    silentTicks++;
    roundTripNanos = Sockets.roundTripNanos(channel);
    if (link == null ? silentTicks >= TICKS_FOR_HELLO : isDead()) {
      channel.close();
    } else {
      channel.eventLoop().schedule(this::tick, 1, SECONDS);
    }
  }

  private boolean isDead() {
    if (unansweredTicks >= 0) {
      return ++unansweredTicks >= TICKS_FOR_ANSWER;
    }
    if (silentTicks >= (sentSinceHeard ? 2 : TICKS_WHEN_IDLE)) {
      askForSignOfLife(KeepAlive.getDefaultInstance());
    }
    return false;
  }

  private void askForSignOfLife(KeepAlive question) {
    unansweredTicks = Math.max(unansweredTicks, 0);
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
    if (peer != null) {
      transport.incumbencyOf(peer).ended(this);
    }
    if (link != null) {
      link.closed(this);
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
