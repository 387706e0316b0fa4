package io.tenure.edge.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.tenure.edge.metering.Holding;
import io.tenure.edge.metering.Holdings;
import io.tenure.net.DirectSocket;
import io.tenure.wire.RawCalls;
import java.nio.ByteBuffer;

/**
 * Writes frames to one socket. They are encoded here rather than by Netty, so that a value is
 * copied only once, and all that a socket is owed in one pass goes out in one write.
 */
public final class SocketWriter {
  private static final int MAX_BACKLOG_BYTES = 4 << 20;
  private static final int READY_BELOW_BYTES = 256 << 10;

  /**
   * Frames are counted only once they are flushed, so no more of a socket's own are left to wait.
   */
  private static final int GATHERED_BYTES = 4 << 10;

  /** The records of a frame that waits for the flush. */
  private static final int FRAME_OVERHEAD_BYTES = 80;

  // The first byte of a frame that is a whole message.
  static final byte TEXT = (byte) 0x81;
  static final byte BINARY = (byte) 0x82;
  private static final byte PING = (byte) 0x89;
  private static final byte PONG = (byte) 0x8a;

  /** The bit of that byte which says that the message ends with this frame. */
  private static final byte FINAL = (byte) 0x80;

  private static final ByteBuffer END = ByteBuffer.wrap(new byte[] {'}'});

  private static final int SECONDS_TO_READ_CLOSE = 60;

  private final ChannelHandlerContext wire;
  private final Flusher flusher;
  private final Holding holding;
  private final DirectSocket direct;
  private final Runnable onDrained;

  /**
   * The last of the frames that the next flush will send, or null. They form a ring, so its next is
   * the first. Frames are copied only at the flush, so a burst to a whole room needs one socket's
   * buffer at a time, and the allocator is not left holding one for each.
   */
  private OwedFrame lastOwed;

  private int owedBytes;

  /** The flusher knows of this socket. */
  private boolean awaitsFlush;

  /** The part of what is owed that was made for this socket alone. */
  private int ownBytes;

  private long backlogBytes;
  private long sentBytes;
  private boolean waitsBehindCrowd;
  private boolean closing;

  /** What {@link #sentBytes} will be once the last pong has gone. */
  private long lastPongEnd;

  /** The payload of a ping that came while a pong was still waiting, or null. */
  private byte[] unansweredPing;

  /** Something has been written to the pipeline since its last flush. */
  private boolean needsFlush;

  /** Its protocol has no events, after which a client could resume. */
  private boolean speaksOfReconnecting;

  /** Null unless a close frame has been sent. */
  private RawCalls.Closing sentClosing;

  /** Writes through {@code wire} go straight to the socket. */
  SocketWriter(ChannelHandlerContext wire, Flusher flusher, Holding holding, Runnable onDrained) {
    this.holding = holding;
    this.direct = holding.direct();
    this.wire = wire;
    this.flusher = flusher;
    this.onDrained = onDrained;
  }

  public static ByteBuffer binaryFrame(ByteString message) {
    return binaryFragment(message, /* isFirst= */ true, /* isLast= */ true);
  }

  /** No frame of another message may be written between the first fragment and the last. */
  public static ByteBuffer binaryFragment(ByteString part, boolean isFirst, boolean isLast) {
    int kind = (isFirst ? BINARY & ~FINAL : 0) | (isLast ? FINAL : 0);
    ByteBuffer frame = header((byte) kind, part.size(), part.size());
    part.copyTo(frame);
    return frame.flip();
  }

  /** A frame's header, in a buffer with room for so much more. */
  static ByteBuffer header(byte kind, int length, int spareBytes) {
    ByteBuffer frame = ByteBuffer.allocate(headerSize(length) + spareBytes);
    putHeader(frame, kind, length);
    return frame;
  }

  static int headerSize(int length) {
    return 2 + (length < 126 ? 0 : length <= 0xffff ? Short.BYTES : Long.BYTES);
  }

  static void putHeader(ByteBuffer out, byte kind, int length) {
    out.put(kind);
    switch (headerSize(length) - 2) {
      case 0 -> out.put((byte) length);
      case Short.BYTES -> out.put((byte) 126).putShort((short) length);
      default -> out.put((byte) 127).putLong(length);
    }
  }

  public boolean isReady() {
    return !closing && backlogBytes < READY_BELOW_BYTES;
  }

  /** Whether the kernel's buffer for this socket is full, so that written bytes are waiting. */
  boolean isBehind() {
    return holding.hasUnsentBytes();
  }

  /** How much the kernel has taken so far. */
  long sentBytes() {
    return sentBytes;
  }

  public boolean isClosing() {
    return closing;
  }

  void speakOfReconnecting() {
    speaksOfReconnecting = true;
  }

  /** What its close frame has said, or null. */
  RawCalls.Closing closing() {
    return sentClosing;
  }

  /** For a frame whose bytes a room shares. */
  void write(OwedFrame frame) {
    if (isOpenForMore()) {
      owe(frame);
    }
  }

  private void owe(OwedFrame frame) {
    if (lastOwed == null) {
      frame.next = frame;
    } else {
      frame.next = lastOwed.next;
      lastOwed.next = frame;
    }
    lastOwed = frame;
    owedBytes += frame.size();
    backlogBytes += frame.size();
  }

  public void writeAnySize(ByteBuffer frame) {
    writeAnySize(new OwedFrame.Encoded(frame));
  }

  void writeAnySize(OwedFrame frame) {
    writeOwn(frame, frame.size());
  }

  /** For a frame whose value is a constant, so that only its record takes memory. */
  void writeConstant(OwedFrame.Json frame) {
    writeOwn(frame, 0);
  }

  /** Once these frames add up they are passed on, so that they count toward the edge's memory. */
  private void writeOwn(OwedFrame frame, int heldBytes) {
    write(frame);
    ownBytes += heldBytes + FRAME_OVERHEAD_BYTES;
    if (ownBytes > GATHERED_BYTES) {
      passOnOwed();
      flushPipeline();
    }
  }

  private void flushPipeline() {
    if (needsFlush) {
      needsFlush = false;
      wire.flush();
      holding.report();
    }
  }

  void ping() {
    writeAnySize(header(PING, 0, 0).flip());
  }

  /**
   * A client that does not read must not pile up pongs. So while one waits in a backlog, only the
   * latest ping is kept, as RFC 6455 allows, and it is answered once that pong has gone.
   */
  void pong(byte[] payload) {
    if (sentBytes < lastPongEnd && !wire.channel().isWritable()) {
      unansweredPing = payload;
      return;
    }
    unansweredPing = null;
    writeAnySize(header(PONG, payload.length, payload.length).put(payload).flip());
    lastPongEnd = sentBytes + backlogBytes;
  }

  private void answerKeptPing() {
    if (unansweredPing != null) {
      pong(unansweredPing);
    }
  }

  /** Returns false, and writes nothing, if the edge has no room. */
  boolean writeIfRoom(OwedFrame.Json frame) {
    if (frame.value.size() > Holdings.COPIED_BYTES) {
      return writeLarge(frame.head(), frame.value, END);
    }
    writeAnySize(frame);
    return true;
  }

  /** Writes a whole message, or closes the socket if the edge has no room for it. */
  void writeMessage(byte kind, ByteString message) {
    if (message.size() <= Holdings.COPIED_BYTES) {
      writeAnySize(new OwedFrame.Message(kind, message));
    } else if (!writeLarge(header(kind, message.size(), 0).flip(), message, null)) {
      closeAsTooSlow();
    }
  }

  /**
   * The same for a frame in three parts, whose value is too large to copy for each socket. The end
   * may be null.
   */
  boolean writeLarge(ByteBuffer head, ByteString json, ByteBuffer end) {
    if (isOpenForMore()) {
      passOnOwed();
    }
    if (!isOpenForMore()) {
      return true;
    }
    ByteBuf value = holding.borrow(json);
    if (value == null) {
      return false;
    }
    passOnCopyOf(head);
    backlogBytes += json.size();
    wire.write(value)
        .addListener(
            _ -> {
              holding.giveBack(json);
              sent(json.size());
            });
    if (end != null) {
      passOnCopyOf(end);
    }
    return true;
  }

  /**
   * A backlog is judged only between passes: the reader has had no chance at what this one writes.
   */
  private boolean isOpenForMore() {
    if (!awaitsFlush && !closing) {
      if (backlogBytes > MAX_BACKLOG_BYTES) {
        closeAsTooSlow();
      } else if (direct.mayWrite() || wire.channel().isActive()) {
        awaitsFlush = true;
        waitsBehindCrowd = flusher.add(this);
      }
    }
    return awaitsFlush && !closing;
  }

  void closeAsTooSlow() {
    close(WebSocketCloseStatus.TRY_AGAIN_LATER, "reading too slowly; resume with ?after=");
  }

  boolean waitsBehindCrowd() {
    return waitsBehindCrowd;
  }

  /** What has been written is not to wait until a big room has been flushed. */
  void hurry() {
    if (waitsBehindCrowd) {
      waitsBehindCrowd = false;
      flusher.hurry(this);
    }
  }

  void flush() {
    waitsBehindCrowd = false;
    if (awaitsFlush) {
      awaitsFlush = false;
      passOnOwed();
      flushPipeline();
    }
  }

  /** With no room for them, the frames are dropped, and the client is told to resume. */
  private void passOnOwed() {
    OwedFrame last = lastOwed;
    int bytes = owedBytes;
    forgetOwed();
    if (last == null) {
      return;
    }
    ByteBuffer out = direct.beginWrite(bytes);
    if (out != null) {
      copyRing(last, out);
      ChannelFuture rest = direct.send(wire);
      if (rest == null) {
        sent(bytes);
      } else {
        countUntil(rest, bytes);
      }
      return;
    }
    backlogBytes -= bytes;
    if (holding.hasRoomToSend(bytes)) {
      ByteBuf copy = wire.alloc().ioBuffer(bytes).writerIndex(bytes);
      copyRing(last, copy.nioBuffer());
      passOn(copy);
    } else {
      closeAsTooSlow();
    }
  }

  private void forgetOwed() {
    lastOwed = null;
    owedBytes = 0;
    ownBytes = 0;
  }

  private void passOnCopyOf(ByteBuffer part) {
    passOn(wire.alloc().ioBuffer(part.remaining()).writeBytes(part.duplicate()));
  }

  private void passOn(ByteBuf copy) {
    int bytes = copy.readableBytes();
    backlogBytes += bytes;
    countUntil(wire.write(copy), bytes);
  }

  private void countUntil(ChannelFuture written, int bytes) {
    needsFlush = true;
    holding.addUnsent(bytes);
    written.addListener(
        _ -> {
          holding.addUnsent(-bytes);
          sent(bytes);
        });
  }

  @SuppressWarnings("ReferenceEquality")
  private static void copyRing(OwedFrame last, ByteBuffer out) {
    OwedFrame frame = last;
    do {
      frame = frame.next;
      frame.copyTo(out);
    } while (frame != last);
  }

  private void sent(int bytes) {
    boolean wasReady = isReady();
    backlogBytes -= bytes;
    sentBytes += bytes;
    if (!wasReady && isReady()) {
      wire.executor().execute(onDrained);
    }
    if (unansweredPing != null && sentBytes >= lastPongEnd) {
      wire.executor().execute(this::answerKeptPing);
    }
  }

  /** Waits for no answer: the client has begun to close, or can no longer be understood. */
  public void closeNow(WebSocketFrame close) {
    closing = true;
    flush();
    sendLast(close).addListener(ChannelFutureListener.CLOSE);
  }

  /** The edge has no room for this socket, so what it is owed is dropped. Its client resumes. */
  void abandon() {
    forgetOwed();
    awaitsFlush = false;
    if (!closing) {
      closing = true;
      wire.channel().writeAndFlush(new CloseWebSocketFrame(WebSocketCloseStatus.TRY_AGAIN_LATER));
    }
  }

  /** The close frame follows what was written before it, so a slow reader still finds it. */
  public void close(WebSocketCloseStatus status, String reason) {
    int advice = speaksOfReconnecting ? reason.indexOf("; resume ") : -1;
    String told = advice < 0 ? reason : reason.substring(0, advice) + "; connect again";
    close(new RawCalls.Closing(status.code(), told));
  }

  void close(RawCalls.Closing why) {
    // If there is no room for what is owed, this closes with the status that says so.
    flush();
    if (!closing) {
      closing = true;
      ByteBuf payload = Unpooled.wrappedBuffer(why.toBytes().toByteArray());
      sendLast(new CloseWebSocketFrame(true, 0, payload));
    }
  }

  private ChannelFuture sendLast(WebSocketFrame close) {
    sentClosing = RawCalls.Closing.in(ByteString.copyFrom(close.content().nioBuffer()));
    Channel channel = wire.channel();
    var timeout =
        channel.eventLoop().schedule(() -> channel.close(), SECONDS_TO_READ_CLOSE, SECONDS);
    channel.closeFuture().addListener(_ -> timeout.cancel(false));
    return channel.writeAndFlush(close);
  }
}
