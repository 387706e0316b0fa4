package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes text frames to one socket. They are encoded here rather than by Netty, so that a room
 * encodes an event once, and all that a socket is owed in one pass goes out in one write.
 */
final class SocketWriter {
  private static final int MAX_BACKLOG_BYTES = 4 << 20;
  private static final int READY_BELOW_BYTES = 256 << 10;

  /** A larger frame is shared by all the sockets that it goes to, instead of copied for each. */
  private static final int COPIED_BYTES = 16 << 10;

  private static final int SECONDS_TO_READ_CLOSE = 60;

  private final ChannelHandlerContext wire;
  private final Flusher flusher;
  private final Runnable onDrained;

  /**
   * What the next flush will send, or null. Frames are copied only then, so a burst to a whole room
   * needs one socket's buffer at a time, and the allocator is not left holding one for each.
   */
  private List<ByteBuffer> owed;

  private long backlogBytes;
  private boolean closing;

  /** Writes through {@code wire} go straight to the socket. */
  SocketWriter(ChannelHandlerContext wire, Flusher flusher, Runnable onDrained) {
    this.wire = wire;
    this.flusher = flusher;
    this.onDrained = onDrained;
  }

  /** A whole frame whose text is the start, the JSON value, and a closing brace. */
  static ByteBuffer frame(String start, byte[] json) {
    byte[] head = start.getBytes(UTF_8);
    int length = head.length + json.length + 1;
    int lengthBytes = length < 126 ? 0 : length <= 0xffff ? Short.BYTES : Long.BYTES;
    int size = 2 + lengthBytes + length;
    ByteBuffer frame =
        size > COPIED_BYTES ? ByteBuffer.allocateDirect(size) : ByteBuffer.allocate(size);
    frame.put((byte) 0x81);
    switch (lengthBytes) {
      case 0 -> frame.put((byte) length);
      case Short.BYTES -> frame.put((byte) 126).putShort((short) length);
      default -> frame.put((byte) 127).putLong(length);
    }
    return frame.put(head).put(json).put((byte) '}').flip();
  }

  boolean isReady() {
    return !closing && backlogBytes < READY_BELOW_BYTES;
  }

  boolean isClosing() {
    return closing;
  }

  /** Leaves the frame as it is, for the next socket. */
  void write(ByteBuffer frame) {
    if (closing || (owed == null && !keepsUp())) {
      return;
    }
    if (owed == null) {
      owed = new ArrayList<>(2);
      flusher.add(this);
    }
    owed.add(frame);
    backlogBytes += frame.remaining();
  }

  /** Judged only between passes: the reader has had no chance at what this one writes. */
  private boolean keepsUp() {
    if (backlogBytes > MAX_BACKLOG_BYTES
        || (backlogBytes > COPIED_BYTES && flusher.copies.isExceeded())) {
      close(WebSocketCloseStatus.TRY_AGAIN_LATER, "reading too slowly; resume with ?after=");
    }
    return !closing;
  }

  void flush() {
    if (owed == null) {
      return;
    }
    List<ByteBuffer> frames = owed;
    owed = null;
    int from = 0;
    for (int i = 0; i < frames.size(); i++) {
      if (frames.get(i).isDirect()) {
        writeCopyOf(frames.subList(from, i));
        write(Unpooled.wrappedBuffer(frames.get(i)), 0);
        from = i + 1;
      }
    }
    writeCopyOf(frames.subList(from, frames.size()));
    wire.flush();
  }

  private void writeCopyOf(List<ByteBuffer> frames) {
    int bytes = 0;
    for (ByteBuffer frame : frames) {
      bytes += frame.remaining();
    }
    if (bytes > 0) {
      ByteBuf copy = wire.alloc().ioBuffer(bytes);
      for (ByteBuffer frame : frames) {
        copy.writeBytes(frame.duplicate());
      }
      flusher.copies.add(bytes);
      write(copy, bytes);
    }
  }

  private void write(ByteBuf frames, int copiedBytes) {
    int bytes = frames.readableBytes();
    wire.write(frames)
        .addListener(
            _ -> {
              boolean wasReady = isReady();
              backlogBytes -= bytes;
              flusher.copies.add(-copiedBytes);
              if (!wasReady && isReady()) {
                wire.executor().execute(onDrained);
              }
            });
  }

  /** Waits for no answer: the client has begun to close, or can no longer be understood. */
  void closeNow(WebSocketFrame close) {
    closing = true;
    flush();
    wire.channel().writeAndFlush(close).addListener(ChannelFutureListener.CLOSE);
  }

  /** The close frame follows what was written before it, so a slow reader still finds it. */
  void close(WebSocketCloseStatus status, String reason) {
    if (closing) {
      return;
    }
    closing = true;
    flush();
    Channel channel = wire.channel();
    channel.writeAndFlush(new CloseWebSocketFrame(status, reason));
    var timeout =
        channel.eventLoop().schedule(() -> channel.close(), SECONDS_TO_READ_CLOSE, SECONDS);
    channel.closeFuture().addListener(_ -> timeout.cancel(false));
  }
}
