package io.tenure.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Writes text frames to one socket. They are encoded here rather than by Netty, so that a room
 * encodes an event once, and all that a socket is owed in one pass goes out in one write.
 */
final class SocketWriter {
  private static final int MAX_BACKLOG_BYTES = 4 << 20;
  private static final int READY_BELOW_BYTES = 256 << 10;
  private static final int SECONDS_TO_READ_CLOSE = 60;

  /** Flushes the writers of one event loop, after the work that is already waiting. */
  static final class Flusher {
    private final Executor loop;
    private List<SocketWriter> dirty = new ArrayList<>();

    Flusher(Executor loop) {
      this.loop = loop;
    }

    private void add(SocketWriter writer) {
      if (dirty.isEmpty()) {
        loop.execute(this::flush);
      }
      dirty.add(writer);
    }

    private void flush() {
      List<SocketWriter> writers = dirty;
      dirty = new ArrayList<>();
      writers.forEach(SocketWriter::flush);
    }
  }

  private final ChannelHandlerContext wire;
  private final Flusher flusher;
  private final Runnable onDrained;
  private ByteBuf gathered;
  private long backlogBytes;
  private boolean closing;

  /** Writes through {@code wire} go straight to the socket. */
  SocketWriter(ChannelHandlerContext wire, Flusher flusher, Runnable onDrained) {
    this.wire = wire;
    this.flusher = flusher;
    this.onDrained = onDrained;
  }

  /** A whole frame whose text is the start, the JSON value, and a closing brace. */
  static byte[] frame(String start, byte[] json) {
    byte[] head = start.getBytes(UTF_8);
    int length = head.length + json.length + 1;
    int lengthBytes = length < 126 ? 0 : length <= 0xffff ? Short.BYTES : Long.BYTES;
    ByteBuffer frame = ByteBuffer.allocate(2 + lengthBytes + length).put((byte) 0x81);
    switch (lengthBytes) {
      case 0 -> frame.put((byte) length);
      case Short.BYTES -> frame.put((byte) 126).putShort((short) length);
      default -> frame.put((byte) 127).putLong(length);
    }
    return frame.put(head).put(json).put((byte) '}').array();
  }

  boolean isReady() {
    return !closing && backlogBytes < READY_BELOW_BYTES;
  }

  boolean isClosing() {
    return closing;
  }

  void write(byte[] frame) {
    if (closing) {
      return;
    }
    if (gathered == null) {
      // What is gathered in this pass does not count: the reader has had no chance at it yet.
      if (backlogBytes > MAX_BACKLOG_BYTES) {
        close(WebSocketCloseStatus.TRY_AGAIN_LATER, "reading too slowly; resume with ?after=");
        return;
      }
      gathered = wire.alloc().ioBuffer(frame.length);
      flusher.add(this);
    }
    gathered.writeBytes(frame);
    backlogBytes += frame.length;
  }

  private void flush() {
    if (gathered == null) {
      return;
    }
    ByteBuf frames = gathered;
    int bytes = frames.readableBytes();
    gathered = null;
    wire.writeAndFlush(frames)
        .addListener(
            _ -> {
              boolean wasReady = isReady();
              backlogBytes -= bytes;
              if (!wasReady && isReady()) {
                wire.executor().execute(onDrained);
              }
            });
  }

  /** The client has begun to close, and gets its own frame back. */
  void answerClose(WebSocketFrame theirs) {
    closing = true;
    flush();
    wire.channel().writeAndFlush(theirs).addListener(ChannelFutureListener.CLOSE);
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
