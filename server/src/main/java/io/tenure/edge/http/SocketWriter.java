package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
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
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes frames to one socket. They are encoded here rather than by Netty, so that a room encodes
 * an event once, and all that a socket is owed in one pass goes out in one write.
 */
public final class SocketWriter {
  private static final int MAX_BACKLOG_BYTES = 4 << 20;
  private static final int READY_BELOW_BYTES = 256 << 10;

  /**
   * Frames are counted only once they are flushed, so no more of a socket's own are left to wait.
   */
  private static final int GATHERED_BYTES = 4 << 10;

  /** Copying a value this small into its frame costs less than referring to it. */
  private static final int INLINED_BYTES = 128;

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
   * What the next flush will send, or null. Frames are copied only then, so a burst to a whole room
   * needs one socket's buffer at a time, and the allocator is not left holding one for each.
   */
  private List<ByteBuffer> owed;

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

  /** Writes through {@code wire} go straight to the socket. */
  SocketWriter(ChannelHandlerContext wire, Flusher flusher, Holding holding, Runnable onDrained) {
    this.holding = holding;
    this.direct = holding.direct();
    this.wire = wire;
    this.flusher = flusher;
    this.onDrained = onDrained;
  }

  /** A whole frame whose text is the start, the JSON value, and a closing brace. */
  static ByteBuffer frame(String start, ByteString json) {
    ByteBuffer frame = begin(start, json.size(), json.size() + 1);
    json.copyTo(frame);
    return frame.put((byte) '}').flip();
  }

  /** A frame up to its JSON value, in a buffer with room for so much more. */
  private static ByteBuffer begin(String start, int jsonBytes, int spareBytes) {
    byte[] head = start.getBytes(UTF_8);
    return header(TEXT, head.length + jsonBytes + 1, head.length + spareBytes).put(head);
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

  static ByteBuffer header(byte kind, int length, int spareBytes) {
    int lengthBytes = length < 126 ? 0 : length <= 0xffff ? Short.BYTES : Long.BYTES;
    ByteBuffer frame = ByteBuffer.allocate(2 + lengthBytes + spareBytes);
    frame.put(kind);
    switch (lengthBytes) {
      case 0 -> frame.put((byte) length);
      case Short.BYTES -> frame.put((byte) 126).putShort((short) length);
      default -> frame.put((byte) 127).putLong(length);
    }
    return frame;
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

  /** For a frame that a room shares. It is left as it is, for the next socket. */
  void write(ByteBuffer frame) {
    if (isOpenForMore()) {
      owed.add(frame);
      backlogBytes += frame.remaining();
    }
  }

  /** Once these frames add up they are passed on, so that they count toward the edge's memory. */
  public void writeAnySize(ByteBuffer frame) {
    write(frame);
    countOwn(frame.remaining());
  }

  private void countOwn(int frameBytes) {
    ownBytes += frameBytes + FRAME_OVERHEAD_BYTES;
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

  /** Writes a frame with this value. Returns false, and writes nothing, if the edge has no room. */
  boolean write(String start, ByteString json) {
    if (json.size() <= INLINED_BYTES) {
      writeAnySize(frame(start, json));
      return true;
    }
    if (json.size() <= Holdings.COPIED_BYTES) {
      ByteBuffer head = begin(start, json.size(), 0).flip();
      write(head);
      write(json.asReadOnlyByteBuffer());
      write(END);
      countOwn(head.remaining() + json.size() + 1);
      return true;
    }
    return writeLarge(begin(start, json.size(), 0).flip(), json, List.of(END));
  }

  /** The same for a frame in three parts, whose value is too large to copy for each socket. */
  boolean writeLarge(ByteBuffer head, ByteString json, List<ByteBuffer> end) {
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
    passOnCopyOf(List.of(head));
    backlogBytes += json.size();
    wire.write(value)
        .addListener(
            _ -> {
              holding.giveBack(json);
              sent(json.size());
            });
    if (!end.isEmpty()) {
      passOnCopyOf(end);
    }
    return true;
  }

  /**
   * A backlog is judged only between passes: the reader has had no chance at what this one writes.
   */
  private boolean isOpenForMore() {
    if (owed == null && !closing) {
      if (backlogBytes > MAX_BACKLOG_BYTES) {
        closeAsTooSlow();
      } else if (direct.mayWrite() || wire.channel().isActive()) {
        owed = new ArrayList<>(2);
        waitsBehindCrowd = flusher.add(this);
      }
    }
    return owed != null && !closing;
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
    if (owed != null) {
      List<ByteBuffer> frames = owed;
      owed = null;
      passOn(frames);
      flushPipeline();
    }
  }

  private void passOnOwed() {
    if (owed != null) {
      List<ByteBuffer> frames = owed;
      owed = new ArrayList<>(0);
      passOn(frames);
    }
  }

  /** With no room for them, the frames are dropped, and the client is told to resume. */
  private void passOn(List<ByteBuffer> frames) {
    ownBytes = 0;
    if (frames.isEmpty()) {
      return;
    }
    int bytes = sizeOf(frames);
    ByteBuffer out = direct.beginWrite(bytes);
    if (out != null) {
      copy(frames, out);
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
      passOnCopyOf(frames);
    } else {
      closeAsTooSlow();
    }
  }

  private void passOnCopyOf(List<ByteBuffer> frames) {
    int bytes = sizeOf(frames);
    ByteBuf copy = wire.alloc().ioBuffer(bytes).writerIndex(bytes);
    copy(frames, copy.nioBuffer());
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

  private static void copy(List<ByteBuffer> frames, ByteBuffer out) {
    for (int i = 0; i < frames.size(); i++) {
      ByteBuffer frame = frames.get(i);
      out.put(out.position(), frame, frame.position(), frame.remaining());
      out.position(out.position() + frame.remaining());
    }
  }

  private static int sizeOf(List<ByteBuffer> frames) {
    int bytes = 0;
    for (int i = 0; i < frames.size(); i++) {
      bytes += frames.get(i).remaining();
    }
    return bytes;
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
    owed = null;
    if (!closing) {
      closing = true;
      wire.channel().writeAndFlush(new CloseWebSocketFrame(WebSocketCloseStatus.TRY_AGAIN_LATER));
    }
  }

  /** The close frame follows what was written before it, so a slow reader still finds it. */
  public void close(WebSocketCloseStatus status, String reason) {
    // If there is no room for what is owed, this closes with the status that says so.
    flush();
    if (!closing) {
      closing = true;
      sendLast(new CloseWebSocketFrame(status, reason));
    }
  }

  private ChannelFuture sendLast(WebSocketFrame close) {
    Channel channel = wire.channel();
    var timeout =
        channel.eventLoop().schedule(() -> channel.close(), SECONDS_TO_READ_CLOSE, SECONDS);
    channel.closeFuture().addListener(_ -> timeout.cancel(false));
    return channel.writeAndFlush(close);
  }
}
