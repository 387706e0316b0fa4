package io.tenure.edge.metering;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Far more clients want a handshake than a loop can serve before they give up and try again. */
class CryptoQueueTest {
  private static final int CLIENTS = 6000;
  private static final int FIRST_FLIGHT_MILLIS = 5;
  private static final long PATIENCE_NANOS = SECONDS.toNanos(10);

  private final EmbeddedChannel loop = new EmbeddedChannel();
  private final CryptoQueue queue = new CryptoQueue(loop.eventLoop());

  /** The oldest is first. */
  private final Queue<Attempt> attempts = new ArrayDeque<>();

  private int served;

  @ParameterizedTest
  @ValueSource(ints = {1, 20, CLIENTS})
  void allComeBackAtOnce_nearlyEveryHandshakeThatBeginsIsFinished(int addresses)
      throws UnknownHostException {
    loop.freezeTime();
    for (int i = 0; i < CLIENTS; i++) {
      int n = i % addresses;
      attempts.add(
          new Attempt(InetAddress.getByAddress(new byte[] {127, 1, (byte) (n >> 8), (byte) n})));
    }
    long endNanos = now() + MILLISECONDS.toNanos(CLIENTS * FIRST_FLIGHT_MILLIS * 5L / 4);

    while (now() < endNanos && served < CLIENTS) {
      loop.advanceTimeBy(10, MICROSECONDS);
      loop.runScheduledPendingTasks();
      while (!attempts.isEmpty() && now() - attempts.element().begunNanos > PATIENCE_NANOS) {
        attempts.remove().giveUp();
      }
    }

    assertThat(served).isEqualTo(CLIENTS);
  }

  private long now() {
    return loop.eventLoop().ticker().nanoTime();
  }

  private final class Attempt {
    private final InetAddress address;
    private final EmbeddedChannel channel;
    private final long begunNanos = now();
    private boolean isServed;

    Attempt(InetAddress address) {
      this.address = address;
      this.channel =
          new EmbeddedChannel() {
            @Override
            protected SocketAddress remoteAddress0() {
              return new InetSocketAddress(address, 1);
            }
          };
      queue.addFlight(channel, this::begin, /* hasBegun= */ false);
    }

    private void begin() {
      loop.advanceTimeBy(FIRST_FLIGHT_MILLIS, MILLISECONDS);
      queue.addFlight(channel, this::finish, /* hasBegun= */ true);
    }

    private void finish() {
      isServed = true;
      served++;
    }

    void giveUp() {
      if (!isServed) {
        var _ = channel.close();
        attempts.add(new Attempt(address));
      }
    }
  }
}
