package io.tenure.edge.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.Client;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A throttle before a plain queue that serves one call a millisecond and aims to hold 200. */
class ThrottleTest {
  private static final long MILLI = 1_000_000;
  private static final int AIMED_LENGTH = 200;

  private final Throttle throttle = new Throttle(0);
  private final ArrayDeque<Client> queue = new ArrayDeque<>();
  private final List<Client> hogs = Stream.generate(Client::new).limit(5).toList();
  private final Client modest = new Client();
  private int served;
  private int modestRefused;
  private int longest;

  @Test
  void atFiveTimesCapacity_theQueueStaysShortAndBusyAndAModestClientIsNotRefused() {
    run(0, 5000);
    served = 0;
    modestRefused = 0;
    longest = 0;

    run(5000, 15_000);

    assertThat(served).isEqualTo(10_000);
    assertThat(longest).isLessThan(2 * AIMED_LENGTH);
    assertThat(modestRefused).isZero();
  }

  @Test
  void afterASecondWithoutPressure_itIsNoLongerNeeded() {
    throttle.answered(150, true, 0);
    throttle.answered(0, true, 900 * MILLI);

    assertThat(throttle.tick(950 * MILLI)).isTrue();
    assertThat(throttle.tick(1050 * MILLI)).isFalse();
  }

  @Test
  void theCallsLetInOnCreditAreAllRefused_itOpensAgainWithinASecond() {
    while (offer(new Client(), 0)) {
      throttle.answered(300, false, 0);
    }
    Client hog = hogs.getFirst();

    int millis = 0;
    for (; !offer(hog, millis * MILLI); millis += 50) {
      throttle.tick(millis * MILLI);
      for (int i = 0; i < 3; i++) {
        hog.refused(millis * MILLI);
      }
    }

    assertThat(millis).isLessThan(1000);
  }

  private void run(int fromMillis, int toMillis) {
    for (int millis = fromMillis; millis < toMillis; millis++) {
      long nowNanos = millis * MILLI;
      hogs.forEach(hog -> offer(hog, nowNanos));
      if (millis % 20 == 0 && millis > 2000 && !offer(modest, nowNanos)) {
        modestRefused++;
      }
      longest = Math.max(longest, queue.size());
      if (queue.poll() != null) {
        served++;
        throttle.answered(Math.max(1, 100 * queue.size() / AIMED_LENGTH), true, nowNanos);
      }
      if (millis % 50 == 0) {
        throttle.tick(nowNanos);
      }
    }
  }

  private boolean offer(Client client, long nowNanos) {
    boolean hasRoom = throttle.hasRoomFor(client, nowNanos);
    if (hasRoom) {
      throttle.admitted();
      queue.add(client);
    } else {
      client.refused(nowNanos);
    }
    return hasRoom;
  }
}
