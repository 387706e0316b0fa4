package io.tenure.edge.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.concurrent.Future;

/**
 * Pings one WebSocket regularly, and notices when its client has vanished.
 *
 * <p>Proxies close a socket that carries nothing, commonly after 30 or 60 seconds. They also hide a
 * vanished client from TCP, because they acknowledge everything themselves. A ping serves both
 * ends: it is traffic, and every WebSocket library answers it.
 *
 * <p>Beats are counted instead of time, so a node that was frozen does not blame its clients.
 */
final class SocketHeartbeat {
  static final Duration INTERVAL = Duration.ofSeconds(25);

  /** A client is given up 75 to 100 seconds after its last sign of life. */
  private static final int MOST_SILENT_BEATS = 3;

  private final Channel channel;
  private final SocketWriter writer;
  private final Runnable onVanished;
  private boolean hasHeard = true;
  private int silentBeats;
  private long sentBytes;
  private boolean wasBehind;

  SocketHeartbeat(Channel channel, SocketWriter writer, Runnable onVanished) {
    this.channel = channel;
    this.writer = writer;
    this.onVanished = onVanished;
    long nanos = INTERVAL.toNanos();
    Future<?> beats =
        channel.eventLoop().scheduleWithFixedDelay(this::beat, nanos, nanos, NANOSECONDS);
    channel.closeFuture().addListener(_ -> beats.cancel(false));
  }

  /** Some bytes have come from the client. */
  void heard() {
    hasHeard = true;
  }

  private void beat() {
    // On a slow link a ping waits behind the backlog, so getting through that counts as an answer.
    boolean isCatchingUp = wasBehind && writer.sentBytes() > sentBytes;
    boolean isUnread = !channel.config().isAutoRead();
    silentBeats = hasHeard || isCatchingUp || isUnread ? 0 : silentBeats + 1;
    hasHeard = false;
    sentBytes = writer.sentBytes();
    wasBehind = writer.isBehind();
    if (silentBeats < MOST_SILENT_BEATS) {
      writer.ping();
    } else {
      onVanished.run();
    }
  }
}
