package io.tenure.host.usage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tenure.wire.CallRate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HotObjectsTest {
  private static final long WINDOW_NANOS = HotObjects.WINDOW.toNanos();

  private final HotObjects hot = new HotObjects(0);

  @Test
  void loadIsLight_ratesAreExactAndForgottenAWindowLater() {
    for (String object : "a b a a c a c".split(" ", -1)) {
      hot.count(object);
    }

    hot.tick(WINDOW_NANOS);
    assertThat(hot.hottest())
        .extracting(CallRate::getName, CallRate::getPerSecond)
        .containsExactly(tuple("a", 2f), tuple("c", 1f), tuple("b", 0.5f));

    hot.tick(2 * WINDOW_NANOS);
    assertThat(hot.hottest()).isEmpty();
  }

  /** Sampling every 2nd, 4th or 8th call would see such an object always or never. */
  @ParameterizedTest
  @ValueSource(ints = {16, 64, 100})
  void oneObjectGetsEveryNthOfManyCalls_itAloneIsNamed(int period) {
    int calls = 200_000;
    for (int i = 0; i < calls; i++) {
      hot.count(i % period == 1 ? "hot" : "cold-" + i);
    }

    hot.tick(WINDOW_NANOS);

    assertThat(hot.hottest()).extracting(CallRate::getName).containsExactly("hot");
    assertThat(hot.hottest().getFirst().getPerSecond())
        .isCloseTo(calls / 2f / period, withinPercentage(25));
  }
}
