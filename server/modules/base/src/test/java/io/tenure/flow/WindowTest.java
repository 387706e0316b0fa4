package io.tenure.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WindowTest {
  private static final int MESSAGE_BYTES = 64_000;
  private static final Duration TARGET = Duration.ofMillis(400);
  private static final long RUN_NANOS = Duration.ofSeconds(60).toNanos();

  private final Window window = new Window(MESSAGE_BYTES, 64 << 20);

  private record Message(long sentNanos, long answeredNanos) {}

  @ParameterizedTest
  @CsvSource({"1, 30", "5, 30", "5, 150", "100, 2", "100, 250"})
  void senderAlwaysHasMore_theLinkIsFull_andItsQueueIsShort(int mbPerSecond, int roundTripMillis) {
    long serviceNanos = MESSAGE_BYTES * 1000L / mbPerSecond;
    ArrayDeque<Message> unanswered = new ArrayDeque<>();
    long linkFreeNanos = 0;
    long answered = 0;
    for (long now = 0; now < RUN_NANOS; answered++) {
      while (window.hasRoom()) {
        window.sent(MESSAGE_BYTES);
        linkFreeNanos = Math.max(linkFreeNanos, now) + serviceNanos;
        unanswered.add(new Message(now, linkFreeNanos + roundTripMillis * 1_000_000L));
      }
      Message oldest = unanswered.remove();
      now = oldest.answeredNanos();
      assertThat(now - oldest.sentNanos()).isLessThan(TARGET.toNanos() * 3 / 2);
      window.answered(MESSAGE_BYTES, (double) (now - oldest.sentNanos()) / TARGET.toNanos());
    }

    assertThat(answered * serviceNanos).isGreaterThan(RUN_NANOS * 8 / 10);
  }

  @Test
  void pathIsLongButHasNoQueue_theWindowMoreThanDoublesInEachRoundTrip() {
    int first = fill();
    int second = 0;
    for (int i = 0; i < first; i++) {
      window.answered(1000, 160.0 / TARGET.toMillis());
      second += fill();
    }

    assertThat(second).isGreaterThan(2 * first);
  }

  private int fill() {
    int messages = 0;
    for (; window.hasRoom(); messages++) {
      window.sent(1000);
    }
    return messages;
  }

  @Test
  void howeverFarTheLoadIsFromItsTarget_aRoundAtMostQuadruplesOrHalvesIt() {
    window.steer(0, 2);
    assertThat(window.size()).isEqualTo(16.0 * MESSAGE_BYTES);

    window.steer(1000, 1);
    assertThat(window.size()).isEqualTo(8.0 * MESSAGE_BYTES);
  }

  @Test
  void senderUsesLittleOfIt_itDoesNotGrow() {
    for (int i = 0; i < 1000; i++) {
      window.sent(100);
      window.answered(100, 0);
    }

    window.sent(MESSAGE_BYTES);
    assertThat(window.hasRoom()).isFalse();
  }
}
