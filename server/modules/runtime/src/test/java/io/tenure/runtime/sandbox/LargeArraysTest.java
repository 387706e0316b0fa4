package io.tenure.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.runtime.Failures;
import io.tenure.runtime.Outcome;
import org.junit.jupiter.api.Test;

class LargeArraysTest {
  @Test
  void otherTurnsHaveTakenTheRoom_theTurnUsesUpNoAttempt() {
    var refusal = new LargeArrays.NoRoom();

    assertThat(new Failures("onAlarm", () -> 0).outcomeOf(refusal, "x"))
        .isEqualTo(Outcome.notRun(refusal.getMessage()));
  }
}
