package io.tenure.edge.rooms;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

class RoomPaceTest {
  private final RoomPace pace = new RoomPace(0);
  private long nowNanos;

  @Test
  void whenTheLaneIsCrowdedByOthers_aSmallRoomAsksForNothing() {
    second(1000, 10, 500);

    assertThat(second(1000, 10, 500)).isEmpty();
  }

  @Test
  void whenABigRoomCrowdsTheLane_itAsksForLessAndThenLetsGo() {
    assertThat(second(1000, 5000, 0)).isEmpty();
    assertThat(second(1000, 5000, 300)).as("it may have been a pause").isEmpty();
    assertThat(second(1000, 5000, 300)).hasValue(800);
    assertThat(second(800, 5000, 50)).hasValue(840);
    for (int calmSeconds = 2; calmSeconds <= 10; calmSeconds++) {
      assertThat(second(20, 5000, 0)).as("commits may be slow").hasValue(840);
    }
    assertThat(second(20, 5000, 0)).isEmpty();
  }

  @Test
  void whenTheLaneIsFarBehind_itAsksForHalf() {
    second(1000, 5000, 2000);

    assertThat(second(1000, 5000, 2000)).hasValue(500);
  }

  private OptionalInt second(int events, int seats, int lanePressure) {
    nowNanos += Duration.ofSeconds(1).toNanos();
    return pace.delivered(events, seats, lanePressure, nowNanos);
  }
}
