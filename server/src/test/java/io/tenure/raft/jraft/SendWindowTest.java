package io.tenure.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SendWindowTest {
  private static final int APPEND_BYTES = 64 << 10;

  private final SendWindow<String> window = new SendWindow<>();

  @Test
  void peerIsFarAway_distanceIsNotTakenForAQueue() {
    window.heartbeatAnswered(millis(300));

    assertThat(appendsInTheLastOfManyRounds(millis(300))).isEqualTo(256);
  }

  @Test
  void appendsTakeFarLongerThanHeartbeats_fewAreSentAtOnce() {
    window.heartbeatAnswered(millis(30));

    assertThat(appendsInTheLastOfManyRounds(millis(300))).isEqualTo(2);
  }

  @Test
  void largeAppendsPileUp_jRaftIsToldToMakeNoMore() {
    window.add("first", 1 << 20);
    assertThat(window.poll()).isEqualTo("first");
    assertThat(window.outstandingLimit()).isEqualTo(SendWindow.MOST_OUTSTANDING_APPENDS);

    for (int i = 0; i < 19; i++) {
      window.add("later", 1 << 20);
    }

    assertThat(window.poll()).isNull();
    assertThat(window.outstandingLimit()).isLessThan(20);
  }

  private int appendsInTheLastOfManyRounds(long travelNanos) {
    int sent = 0;
    for (int round = 0; round < 20; round++) {
      for (int i = 0; i < 256; i++) {
        window.add("append", APPEND_BYTES);
      }
      for (sent = 0; window.poll() != null; ) {
        sent++;
      }
      window.clear();
      for (int i = 0; i < sent; i++) {
        window.answered(APPEND_BYTES, travelNanos);
      }
    }
    return sent;
  }

  private static long millis(int count) {
    return Duration.ofMillis(count).toNanos();
  }
}
