package io.tenure.edge.http;

import static io.netty.handler.codec.http.HttpHeaderNames.SEC_WEBSOCKET_EXTENSIONS;
import static io.netty.handler.codec.http.HttpHeaderNames.USER_AGENT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.PendingWriteQueue;
import io.netty.handler.codec.http.HttpHeaders;
import io.tenure.edge.metering.Handlers;
import java.nio.channels.ClosedChannelException;
import java.util.Optional;
import java.util.concurrent.Future;

/**
 * Holds back what is written to a new socket until its client has sent something.
 *
 * <p>The JDK's WebSocket client sometimes drops 16 or 32 KiB from a stream that follows the answer
 * to its upgrade at once, as a backlog of events does. What is left may still parse, and then gives
 * one event the data of another. A client that has sent a frame is past that moment. So the gate
 * sends a ping, which every WebSocket library answers, and repeats it in case it was dropped too.
 *
 * <p>It comes before the {@link Holding}, where the writes count like those of a slow reader.
 */
final class StartGate extends ChannelDuplexHandler implements Handlers.AtStart {
  private enum Client {
    /** It has asked for the gate, and sends a frame by itself. */
    ASKING,
    JDK,
    /** It may be the JDK's under another name, or one that is written by hand and has no pongs. */
    UNKNOWN
  }

  private static final byte[] PING = {(byte) 0x89, 0};
  private static final long FIRST_PAUSE_MILLIS = 250;
  private static final long LONGEST_PAUSE_MILLIS = 16_000;

  /** The pauses double, so an unknown client that stays silent is let through after 3.75 s. */
  private static final long LONGEST_PAUSE_FOR_UNKNOWN_MILLIS = 2_000;

  private final Client client;
  private PendingWriteQueue held;
  private Future<?> nextPing;

  private StartGate(Client client) {
    this.client = client;
  }

  /** The JDK's client always names an agent, and cannot offer extensions, as all browsers do. */
  static Optional<StartGate> forClientOf(HttpHeaders upgrade) {
    String agent = upgrade.get(USER_AGENT);
    // This header keeps the JDK's WebSocket from losing bytes, which hit about 2 in 1,000 sockets
    // that resumed. Off because the client must then speak first, and the JDK is recognised without
    // it. Send it from behind a proxy that removes User-Agent. See
    // journal/bugs/jdk-socket-gets-a-wrong-event.md.
    if (upgrade.contains("Tenure-Start", "after-first-frame", /* ignoreCase= */ true)) {
      return Optional.of(new StartGate(Client.ASKING));
    } else if (agent == null || upgrade.contains(SEC_WEBSOCKET_EXTENSIONS)) {
      return Optional.empty();
    }
    return Optional.of(
        new StartGate(agent.startsWith("Java-http-client") ? Client.JDK : Client.UNKNOWN));
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    held = new PendingWriteQueue(context);
    if (client != Client.ASKING) {
      ping(context, FIRST_PAUSE_MILLIS);
    }
  }

  private void ping(ChannelHandlerContext context, long pauseMillis) {
    if (client == Client.UNKNOWN && pauseMillis > LONGEST_PAUSE_FOR_UNKNOWN_MILLIS) {
      open(context);
      return;
    }
    long nextPauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
    nextPing =
        context
            .executor()
            .schedule(() -> ping(context, nextPauseMillis), pauseMillis, MILLISECONDS);
    context.writeAndFlush(Unpooled.wrappedBuffer(PING));
  }

  @Override
  public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
    held.add(bytes, promise);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    open(context);
    context.fireChannelRead(bytes);
  }

  private void open(ChannelHandlerContext context) {
    held.removeAndWriteAll();
    context.pipeline().remove(this);
    context.flush();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (nextPing != null) {
      nextPing.cancel(false);
    }
    if (!held.isEmpty()) {
      held.removeAndFailAll(new ClosedChannelException());
    }
  }
}
