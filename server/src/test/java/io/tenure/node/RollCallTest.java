package io.tenure.node;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import org.junit.jupiter.api.Test;

class RollCallTest {
  @Test
  void aLoopIsSlowButAnswers_itIsLeftAlone_untilItStopsForGood() {
    var rollCall = new RollCall(3);
    for (int round = 0; round < 5; round++) {
      rollCall.answer(2);
      for (int i = 0; i < RollCall.MOST_MISSED; i++) {
        rollCall.answer(0);
        rollCall.answer(1);
      }
    }

    assertThatIllegalStateException()
        .isThrownBy(() -> rollCall.answer(0))
        .withMessageContaining("loop 2");
  }
}
