package io.tenure.edge.http;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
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
  private int borrowedValues;
  private boolean isHolding;
  private boolean isShed;
  private boolean isEncrypted;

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

  /** Whether the connection may copy so much more to send. It may be shed by asking. */
  boolean hasRoomToSend(int bytes) {
    return unsentBytes + bytes <= Holdings.SMALL_BYTES || holdings.makeRoomFor(unsentBytes + bytes);
  }

  /** Counts bytes that wait to be sent, or with a negative number those that have left. */
  void addUnsent(long changeBytes) {
    unsentBytes += changeBytes;
    if (changeBytes < 0 && isHolding) {
      report();
    }
  }

  /** See {@link Holdings#borrow}. */
  ByteBuf borrow(ByteString value) {
    isEncrypted |= channel.pipeline().get(SslHandler.class) != null;
    int ownBytes = ownBytesFor(value);
    ByteBuf buffer =
        ownBytes == 0 || holdings.makeRoomFor(ownBytes)
            ? holdings.borrow(value, channel.alloc())
            : null;
    if (buffer != null) {
      borrowedValues++;
      unsentBytes += ownBytes;
    }
    return buffer;
  }

  void giveBack(ByteString value) {
    borrowedValues--;
    unsentBytes -= ownBytesFor(value);
    holdings.giveBack(value);
    report();
  }

  /** A connection that encrypts makes a copy of its own even of a shared value. */
  private int ownBytesFor(ByteString value) {
    return isEncrypted ? value.size() : 0;
  }

  boolean hasUnsentBytes() {
    return unsentBytes > 0 || borrowedValues > 0;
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
    boolean keepsUp = !hasUnsentBytes() && channel.config().isAutoRead();
    boolean canBeTold = !isShed && (keepsUp || channel.pipeline().get(Socket.class) != null);
    isShed = true;
    readBytes = 0;
    if (canBeTold) {
      channel.pipeline().fireUserEventTriggered(new Shed());
    } else {
      channel.close();
    }
  }

  /** To be called after a flush, which mostly leaves nothing to count. */
  void report() {
    if ((readBytes > 0 || hasUnsentBytes()) && channel.isActive()) {
      isHolding = true;
      holdings.hold(this, readBytes + unsentBytes);
    } else if (isHolding) {
      isHolding = false;
      holdings.release(this);
    }
  }
}
