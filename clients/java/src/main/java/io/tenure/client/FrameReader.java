package io.tenure.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Lets a thread read one socket's frames. It asks for a frame only when the last has been taken, so
 * a slow subscriber slows its socket down instead of filling the heap.
 */
final class FrameReader implements WebSocket.Listener {
  private sealed interface Arrival {}

  private record Text(String part, boolean isLast) implements Arrival {}

  private record Pong() implements Arrival {}

  private record End() implements Arrival {}

  private static final int TOKEN_EXPIRED = 4401;

  private volatile int closeStatus;
  private final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();

  /** Returns null once the socket has closed, or has not answered a ping. */
  String next(WebSocket socket, Duration heartbeat) throws InterruptedException {
    var text = new StringBuilder();
    while (true) {
      socket.request(1);
      Arrival arrival = arrivals.poll(heartbeat.toNanos(), NANOSECONDS);
      if (arrival == null) {
        socket.sendPing(ByteBuffer.allocate(0));
        arrival = arrivals.poll(heartbeat.toNanos(), NANOSECONDS);
      }
      if (arrival == null || arrival instanceof End) {
        return null;
      }
      if (arrival instanceof Text(String part, boolean isLast)) {
        text.append(part);
        if (isLast) {
          return text.toString();
        }
      }
    }
  }

  boolean hasTokenExpired() {
    return closeStatus == TOKEN_EXPIRED;
  }

  @Override
  public void onOpen(WebSocket socket) {
    // The default would ask for a frame before anybody wants one.
  }

  @Override
  public CompletionStage<?> onText(WebSocket socket, CharSequence part, boolean isLast) {
    return arrived(new Text(part.toString(), isLast));
  }

  @Override
  public CompletionStage<?> onPong(WebSocket socket, ByteBuffer message) {
    return arrived(new Pong());
  }

  @Override
  public CompletionStage<?> onClose(WebSocket socket, int status, String reason) {
    closeStatus = status;
    return arrived(new End());
  }

  @Override
  public void onError(WebSocket socket, Throwable error) {
    arrivals.add(new End());
  }

  private CompletionStage<?> arrived(Arrival arrival) {
    arrivals.add(arrival);
    return null;
  }
}
