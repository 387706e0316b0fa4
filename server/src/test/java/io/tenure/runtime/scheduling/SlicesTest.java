package io.tenure.runtime.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.loop.ManualLoop;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlicesTest {
  private static final long MILLI = 1_000_000;

  private final ManualLoop loop = new ManualLoop();
  private final Slices slices = new Slices(loop);
  private long lastSliceNanos;
  private long lastPassNanos;

  @Test
  void theLoopIsPrompt_aSliceIsTheShortest() {
    slices.askForAnother(nanos -> lastSliceNanos = nanos);
    loop.runFor(1);

    assertThat(lastSliceNanos).isEqualTo(Slices.SHORTEST_NANOS);
  }

  @Test
  void otherWorkMakesLongPasses_aBusyObjectGetsAQuarterAsMuch() {
    repeatOtherWork();
    keepBusy();
    loop.runFor(5000);

    assertThat(lastSliceNanos).isEqualTo(25 * MILLI);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 10, 50})
  void manyObjectsAreFlooded_aPassAtMostDoubles(int objects) {
    repeatOtherWork();
    for (int i = 0; i < objects; i++) {
      keepBusy();
    }
    loop.runFor(20_000);

    assertThat(lastPassNanos).isBetween(100 * MILLI, 200 * MILLI);
  }

  private void repeatOtherWork() {
    long beganNanos = loop.nanoTime();
    loop.standStill(100);
    loop.execute(
        () -> {
          lastPassNanos = loop.nanoTime() - beganNanos;
          repeatOtherWork();
        });
  }

  private void keepBusy() {
    slices.askForAnother(
        nanos -> {
          lastSliceNanos = nanos;
          loop.standStill(nanos / MILLI);
          keepBusy();
        });
  }
}
