package io.tenure.host.turn;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.flow.ByteBudget;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CallingTurnsTest {
  /** Expected to fail: see journal/bugs/small-waiting-turns-fill-the-heap.md. */
  @Test
  void veryManySmallTurnsWait_someAreRefused_expectedToFail() {
    var turns = new CallingTurns(new ByteBudget(0, 64 << 20, 64 << 20));

    assertThat(IntStream.range(0, 100_000).mapToObj(_ -> turns.tryToAdmit("a.b", 0, false, 2)))
        .as("today's wrong outcome")
        .doesNotContainNull();
  }
}
