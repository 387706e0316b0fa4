package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.util.concurrent.Future;
import io.tenure.edge.Lane;
import io.tenure.edge.Result;
import io.tenure.edge.Subscriber;
import io.tenure.edge.metering.Holding;
import io.tenure.edge.rooms.RoomMember;
import io.tenure.payload.StreamCalls;
import io.tenure.wire.CallerInfo;
import java.util.OptionalLong;

/**
 * A handler's response whose body comes later, through a seat in the object's room. It ends either
 * properly, or in a way that no client can take for the end of the body.
 */
abstract sealed class StreamedResponse implements Subscriber
    permits EffectResponse, EventsResponse {
  private static final int MOST_BACKLOG_BYTES = 4 << 20;
  private static final int READY_BELOW_BYTES = 256 << 10;

  /** A client that takes nothing for so many ticks has gone. */
  private static final int MOST_STALLED_TICKS = 6;

  private static final byte[] LINE_END = "\r\n".getBytes(US_ASCII);
  private static final int FRAMING_BYTES = 16;

  /** A seat that only reads creates no object. */
  private static final CallerInfo READER = CallerInfo.newBuilder().setReadOnly(true).build();

  final Channel channel;
  private final HttpConnection client;
  private final Holding holding;
  private final EncodedResponse head;

  /** HTTP/2 has frames of its own, and for HTTP/1.0 the connection's end is the body's. */
  private final boolean hasChunks;

  private final ChannelFutureListener leaveOnClose = _ -> closed();
  private RoomMember seat;
  private Future<?> ticker;
  private boolean hasBegun;
  private boolean hasLeft;
  private boolean isFlushDue;
  private long backlogBytes;
  private int stalledTicks;
  private long uptake;

  StreamedResponse(HttpConnection client, EncodedResponse head, boolean isHttp10) {
    this.client = client;
    this.channel = client.channel();
    this.holding = client.holding;
    this.hasChunks = !isHttp10 && !(channel instanceof StreamChannel);
    // Without the first of these, nginx would hold the body back until its buffer is full.
    this.head =
        head.with("x-accel-buffering: no\r\n" + (isHttp10 ? "" : "transfer-encoding: chunked\r\n"));
    if (isHttp10) {
      client.closeAfterResponse();
    }
  }

  final void join(Lane edge, String object, OptionalLong after) {
    seat = edge.join(object, /* home= */ "", after, this);
    long tickNanos = StreamCalls.RENEWAL.toNanos();
    ticker =
        channel.eventLoop().scheduleAtFixedRate(this::ticked, tickNanos, tickNanos, NANOSECONDS);
    channel.closeFuture().addListener(leaveOnClose);
    client.streams(this);
  }

  final RoomMember seat() {
    return seat;
  }

  final boolean hasBegun() {
    return hasBegun;
  }

  final boolean hasLeft() {
    return hasLeft;
  }

  /** Comes every {@link StreamCalls#RENEWAL}. */
  abstract void tick();

  /** So many bytes of the body have left for the client. */
  abstract void sent(int bytes);

  /** It is about to give up its seat. */
  abstract void leaving();

  /** This edge is stopping. */
  abstract void drain();

  private void ticked() {
    long before = uptake;
    uptake = Uptake.markOf(channel);
    if (uptake != before) {
      stalledTicks = 0;
    }
    if (backlogBytes > 0 && ++stalledTicks > MOST_STALLED_TICKS) {
      breakOff();
    } else {
      tick();
    }
  }

  final void begin() {
    if (!hasBegun && !hasLeft) {
      hasBegun = true;
      if (!hasChunks) {
        UnfinishedBodies.begin(channel);
      }
      client.context().write(client.headOf(head), client.context().voidPromise());
      flushSoon();
    }
  }

  final void write(ByteString bytes) {
    begin();
    int size = bytes.size();
    if (hasLeft || size == 0) {
      return;
    } else if (backlogBytes > MOST_BACKLOG_BYTES || !holding.hasRoomToSend(size)) {
      breakOff();
      return;
    }
    ByteBuf buffer = channel.alloc().ioBuffer(size + FRAMING_BYTES);
    if (hasChunks) {
      buffer.writeCharSequence(Integer.toHexString(size), US_ASCII);
      buffer.writeBytes(LINE_END);
    }
    bytes.asReadOnlyByteBufferList().forEach(buffer::writeBytes);
    backlogBytes += size;
    holding.addUnsent(size);
    client
        .context()
        .write(hasChunks ? buffer.writeBytes(LINE_END) : buffer)
        .addListener(_ -> left(size));
    flushSoon();
  }

  private void left(int size) {
    backlogBytes -= size;
    stalledTicks = 0;
    holding.addUnsent(-size);
    if (!hasLeft) {
      sent(size);
    }
  }

  /** Later, since a flush may close the channel, and the room is going round. */
  private void flushSoon() {
    if (!isFlushDue) {
      isFlushDue = true;
      channel
          .eventLoop()
          .execute(
              () -> {
                isFlushDue = false;
                client.context().flush();
                holding.report();
              });
    }
  }

  final void end() {
    begin();
    if (!hasLeft) {
      leave();
      channel.eventLoop().execute(this::sendEnd);
    }
  }

  private void sendEnd() {
    ByteBuf last = channel.alloc().ioBuffer(FRAMING_BYTES);
    last.writeCharSequence(hasChunks ? "0\r\n\r\n" : "", US_ASCII);
    client.endStream(last, _ -> UnfinishedBodies.end(channel));
  }

  /** Before the head has left, the client can still be told why. */
  final void fail(Result why) {
    if (hasBegun) {
      breakOff();
    } else if (!hasLeft) {
      leave();
      channel.eventLoop().execute(() -> client.answer(why));
    }
  }

  final void breakOff() {
    if (!hasLeft) {
      leave();
      channel.eventLoop().execute(this::close);
    }
  }

  private void close() {
    client.context().flush();
    channel.close().addListener(leaveOnClose);
  }

  private void closed() {
    leave();
    UnfinishedBodies.end(channel);
  }

  private void leave() {
    if (!hasLeft) {
      hasLeft = true;
      ticker.cancel(false);
      channel.closeFuture().removeListener(leaveOnClose);
      client.streams(null);
      channel
          .eventLoop()
          .execute(
              () -> {
                leaving();
                seat.leave();
              });
    }
  }

  @Override
  public final boolean isResponse() {
    return true;
  }

  @Override
  public final CallerInfo caller() {
    return READER;
  }

  @Override
  public final boolean isReady() {
    return !hasLeft && backlogBytes < READY_BELOW_BYTES;
  }
}
