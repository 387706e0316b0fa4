package io.tenure.edge.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Sends a port's clients away, each at a moment when it loses nothing. They go over a second, so
 * that they do not all arrive at the other edges together. Any thread may call it.
 */
public final class ConnectionDrainer {
  /** Tells a connection to close as soon as it can. It is repeated until the connection has. */
  record Bell() {}

  static final int BELL_MILLIS = 100;
  private static final int WAVES = 10;

  private final Set<Channel> clients = ConcurrentHashMap.newKeySet();
  private volatile Channel listener;

  void watchListener(Channel channel) {
    listener = channel;
  }

  void watch(Channel client) {
    clients.add(client);
    client.closeFuture().addListener(_ -> clients.remove(client));
  }

  /** Takes no more connections, and begins to close those that there are. */
  public void begin() {
    listener.close().addListener(_ -> ring(0));
  }

  /** The process is about to end, and the bodies that are still being streamed will not. */
  public void breakOffBodies() {
    for (Channel client : clients) {
      client.eventLoop().execute(() -> UnfinishedBodies.breakOffOn(client));
    }
  }

  public boolean isOver() {
    return !listener.isOpen() && clients.isEmpty();
  }

  private void ring(int wave) {
    for (Channel client : clients) {
      if (Math.floorMod(client.hashCode(), WAVES) <= wave) {
        client.eventLoop().execute(() -> ringIfOpen(client));
      }
    }
    listener.eventLoop().schedule(() -> ring(wave + 1), BELL_MILLIS, MILLISECONDS);
  }

  private static void ringIfOpen(Channel client) {
    if (client.isRegistered()) {
      client.pipeline().fireUserEventTriggered(new Bell());
    }
  }
}
