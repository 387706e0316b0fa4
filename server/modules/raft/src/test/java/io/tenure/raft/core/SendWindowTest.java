package io.tenure.raft.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.raft.ReplicaId;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SendWindowTest {
  /** With what a message costs beyond its entries, an append is 64 KiB. */
  private static final int DATA_BYTES = Calls.APPEND_BYTES - 128;

  private final Member leader = new Member(new Circle(), ReplicaId.parse("a"));
  private final SendWindow window = new SendWindow(ReplicaId.parse("b"), leader);
  private long lastIndex;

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
  void oneLargeAppendIsUnanswered_noMoreIsSent() {
    send(1 << 20);

    assertThat(window.hasRoom()).isFalse();
  }

  @Test
  void appendsAreGivenUp_theirRoomIsFreeAgain_andTheFirstUnansweredIsNamed() {
    fill();
    window.acknowledged(2, millis(30));

    assertThat(window.giveUp(lastIndex + 1)).isEqualTo(3);
    assertThat(leader.heldRoomBytes).isZero();
    assertThat(window.hasRoom()).isTrue();
  }

  private long appendsInTheLastOfManyRounds(long travelNanos) {
    long sent = 0;
    for (int round = 0; round < 20; round++) {
      sent = fill();
      window.acknowledged(lastIndex, travelNanos);
    }
    return sent;
  }

  private long fill() {
    long before = lastIndex;
    while (window.hasRoom()) {
      send(DATA_BYTES);
    }
    return lastIndex - before;
  }

  private void send(int bytes) {
    leader.heldRoomBytes += bytes;
    lastIndex++;
    window.sent(lastIndex, lastIndex, bytes);
  }

  private static long millis(int count) {
    return Duration.ofMillis(count).toNanos();
  }
}
