package io.tenure.edge.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.ReferenceCountUtil;

/** Counts one connection's part of the {@link Holdings}. It comes before any decoder. */
final class Holding extends ChannelDuplexHandler implements Holdings.Holder {
  /** Tells the handlers behind it to drop what they have gathered, and to refuse the client. */
  record Shed() {}

  /** Each read may keep a buffer of its own, however little it brought. */
  private static final int READ_OVERHEAD_BYTES = 256;

  /** No decoder keeps more. Beyond it, a body that is too large is being skipped. */
  private static final int MOST_KEPT_BYTES = 8 << 20;

  private Holdings holdings;
  private Channel channel;
  private long readBytes;
  private long unsentBytes;
  private boolean isHolding;
  private boolean isShed;

  Holding(Holdings holdings) {
    this.holdings = holdings;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (isShed) {
      ReferenceCountUtil.release(message);
      return;
    }
    readBytes = Math.min(readBytes + sizeOf(message) + READ_OVERHEAD_BYTES, MOST_KEPT_BYTES);
    context.fireChannelRead(message);
    report();
  }

  /** A connection reads bytes, and a stream of HTTP/2 reads frames. */
  static int sizeOf(Object read) {
    return read instanceof ByteBuf bytes ? bytes.readableBytes() : Http2Connection.sizeOf(read);
  }

  /**
   * A decoder asks for more whenever it has half a message, though reading has been stopped. Large
   * requests that are sent ahead leave it with one after nearly every read, and would pile up.
   */
  @Override
  public void read(ChannelHandlerContext context) {
    if (channel.config().isAutoRead()) {
      context.read();
    }
  }

  /** What was read has become a call, and is counted among the lane's from here on. */
  void taken() {
    readBytes = 0;
    report();
  }

  /** Whether a part of a request has come. */
  boolean isReading() {
    return readBytes > 0;
  }

  /** An answer of this size has just been written. */
  void wrote(int bytes) {
    if (!channel.isWritable()) {
      unsentBytes += bytes;
      report();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      unsentBytes = 0;
      report();
    }
    context.fireChannelWritabilityChanged();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    holdings.release(this);
  }

  /** Call it on the loop that the connection is leaving, and {@link #report} on the next. */
  void moveTo(Holdings next) {
    holdings.release(this);
    isHolding = false;
    holdings = next;
  }

  @Override
  public void shed() {
    // If reading has been stopped, the client is not keeping up, and a response would only queue.
    // A WebSocket does not wait for its close frame to leave, so it can always try.
    boolean keepsUp = unsentBytes == 0 && channel.config().isAutoRead();
    boolean canBeTold = !isShed && (keepsUp || channel.pipeline().get(Socket.class) != null);
    isShed = true;
    readBytes = 0;
    if (canBeTold) {
      channel.pipeline().fireUserEventTriggered(new Shed());
    } else {
      channel.close();
    }
  }

  void report() {
    if (readBytes + unsentBytes > 0 && channel.isActive()) {
      isHolding = true;
      holdings.hold(this, readBytes + unsentBytes);
    } else if (isHolding) {
      isHolding = false;
      holdings.release(this);
    }
  }
}
