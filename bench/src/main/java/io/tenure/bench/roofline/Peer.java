package io.tenure.bench.roofline;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * A replica's end of the connection to another, which delays what it sends as the distance would.
 */
final class Peer extends SimpleChannelInboundHandler<ByteBuf> {
  private static final int MOST_FRAME_BYTES = 64 << 20;
  private static final long MOST_GATHERING_NANOS = Duration.ofMillis(25).toNanos();

  private final Replica replica;
  private final Channel channel;
  private final long delayNanos;
  private final Gathering<Entry> unsent;
  private final List<Entry> received = new ArrayList<>();

  Peer(Replica replica, Channel channel, long roundTripNanos, long nearestRoundTripNanos) {
    this.replica = replica;
    this.channel = channel;
    this.delayNanos = roundTripNanos / 2;
    // No write waits for the more distant peer, so its entries share packets and syncs.
    long spareNanos = Math.min((roundTripNanos - nearestRoundTripNanos) / 2, MOST_GATHERING_NANOS);
    this.unsent = new Gathering<>(replica.loop, spareNanos, this::send);
    var frames =
        new LengthFieldBasedFrameDecoder(MOST_FRAME_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
    channel.pipeline().addLast(frames, this);
  }

  void replicate(Entry entry) {
    unsent.add(entry);
  }

  void send(List<Entry> entries) {
    ByteBuf out = channel.alloc().ioBuffer();
    entries.forEach(entry -> entry.writeTo(out));
    Runnable write = () -> channel.writeAndFlush(out, channel.voidPromise());
    var _ = replica.loop.schedule(write, delayNanos, NANOSECONDS);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    received.add(Entry.readFrom(frame));
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    replica.receive(received);
    received.clear();
  }
}
