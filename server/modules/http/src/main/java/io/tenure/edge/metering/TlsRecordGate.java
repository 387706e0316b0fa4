package io.tenure.edge.metering;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import java.util.List;

/**
 * Decides when TLS may read the records that have come. It holds them back for three reasons.
 *
 * <ul>
 *   <li>A handshake is dear, so it takes its turn in the {@link CryptoQueue}.
 *   <li>One read can bring thousands of tiny records. So only some are decrypted in one turn of the
 *       {@link ReadThrottle}, which cannot see those that yield little or nothing.
 *   <li>The TLS engine sends nothing more once it has read a client's {@code close_notify}. That
 *       alert is encrypted, but nothing follows it. So the latest record waits for as long as the
 *       client is owed an answer. If it is part of a request, that would have had to wait anyway.
 * </ul>
 */
final class TlsRecordGate extends ByteToMessageDecoder {
  // A record begins with a byte of type, two of version and two of length.
  private static final int LENGTH_OFFSET = 3;
  private static final int HEADER_BYTES = 5;
  private static final int LOWEST_TYPE = 20;
  private static final int HIGHEST_TYPE = 23;

  private static final int RECORDS_PER_TURN = 64;

  /** Larger records are not counted. The size of a read limits those, and uploads need them. */
  private static final int TINY_RECORD_BYTES = 1024;

  private final SslHandler tls;
  private final CryptoQueue handshakes;
  private final ReadThrottle throttle;
  private ChannelHandlerContext context;

  /** Null once the connection has become a WebSocket, or speaks HTTP/2. */
  private Handlers.OfRequests connection;

  private int recordsLeft = RECORDS_PER_TURN;
  private boolean hasBegun;
  private boolean isQueued;
  private boolean isInTurn;
  private boolean isHolding;

  /** The handlers behind learn that the input has ended only after its last record. */
  private boolean owesEnd;

  TlsRecordGate(SslHandler tls, CryptoQueue handshakes, ReadThrottle throttle) {
    this.tls = tls;
    this.handshakes = handshakes;
    this.throttle = throttle;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    this.context = context;
    connection = context.pipeline().get(Handlers.OfRequests.class);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    Batch batch = wholeRecordsIn(in, Math.max(recordsLeft, 1));
    if (batch.tinyRecords() > recordsLeft) {
      isHolding = true;
      throttle.deferRecords(this::readAgain);
      return;
    }
    int bytes = batch.bytes();
    boolean mayPass =
        bytes > 0
            && (tls.handshakeFuture().isDone()
                ? bytes < in.readableBytes() || !waitsForAnswers()
                : mayShakeHands());
    isHolding = bytes > 0 && !mayPass;
    if (mayPass) {
      recordsLeft -= batch.tinyRecords();
      out.add(in.readRetainedSlice(bytes));
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    recordsLeft = RECORDS_PER_TURN;
    super.channelReadComplete(context);
  }

  private record Batch(int tinyRecords, int bytes) {}

  /** A record that ends the input is left out, unless it is the only one. */
  private static Batch wholeRecordsIn(ByteBuf in, int mostRecords) {
    int records = 0;
    int bytes = 0;
    while (records < mostRecords && in.readableBytes() - bytes >= HEADER_BYTES) {
      int start = in.readerIndex() + bytes;
      if (in.getByte(start) < LOWEST_TYPE || in.getByte(start) > HIGHEST_TYPE) {
        // This is not TLS, as the engine will say.
        return new Batch(records, in.readableBytes());
      }
      int end = bytes + HEADER_BYTES + in.getUnsignedShort(start + LENGTH_OFFSET);
      if (end > in.readableBytes() || (end == in.readableBytes() && bytes > 0)) {
        break;
      }
      records += end - bytes < TINY_RECORD_BYTES ? 1 : 0;
      bytes = end;
    }
    return new Batch(records, bytes);
  }

  private boolean waitsForAnswers() {
    connection = connection == null || connection.context().isRemoved() ? null : connection;
    return connection != null && connection.notifyWhenAllAnswered(this::readAgain);
  }

  private boolean mayShakeHands() {
    if (isInTurn || (!isQueued && handshakes.tryNow())) {
      hasBegun = true;
      return true;
    }
    if (!isQueued) {
      isQueued = true;
      handshakes.addFlight(context.channel(), this::takeTurn, hasBegun);
    }
    return false;
  }

  private void takeTurn() {
    isQueued = false;
    isInTurn = true;
    readAgain();
    isInTurn = false;
  }

  /** It starts from the head of the pipeline, so that the {@link TlsMeter} sees the change. */
  private void readAgain() {
    if (!context.isRemoved()) {
      context.pipeline().fireChannelRead(Unpooled.EMPTY_BUFFER).fireChannelReadComplete();
    }
    if (owesEnd) {
      owesEnd = false;
      context.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (event instanceof ChannelInputShutdownEvent && isHolding) {
      owesEnd = true;
    } else {
      super.userEventTriggered(context, event);
    }
  }

  /** What is left when the connection has closed would be of no use to anybody. */
  @Override
  protected void decodeLast(ChannelHandlerContext context, ByteBuf in, List<Object> out) {}
}
