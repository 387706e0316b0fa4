package io.tenure.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadSpreaderTest {
  private static final int LOOPS = 4;

  private final LoadSpreader spreader = new LoadSpreader(LOOPS);

  @Test
  void underALastingLightLoad_workGathersOnOneLoop() {
    observe(0.3, LoadSpreader.CALM_SAMPLES - 1);
    assertThat(loopsInUse()).containsExactly(0, 1, 2, 3);

    observe(0.3, LOOPS * LoadSpreader.CALM_SAMPLES);
    assertThat(loopsInUse()).containsExactly(0);
  }

  @Test
  void whenTheOneLoopIsSaturated_oneSampleWidensIt() {
    observe(0.3, LOOPS * LoadSpreader.CALM_SAMPLES);

    observe(1, 1);
    assertThat(loopsInUse()).containsExactly(0, 1, 2);
    observe(3, 1);
    assertThat(loopsInUse()).containsExactly(0, 1, 2, 3);
  }

  @Test
  void underASteadyLoad_theWidthSettles() {
    for (int percent = 1; percent < 100 * LOOPS; percent++) {
      observe(percent / 100.0, LOOPS * LoadSpreader.CALM_SAMPLES);
      List<Integer> settled = loopsInUse();
      for (int i = 0; i < 2 * LoadSpreader.CALM_SAMPLES; i++) {
        observe(percent / 100.0, 1);
        assertThat(loopsInUse()).isEqualTo(settled);
      }
    }
  }

  private void observe(double cores, int samples) {
    IntStream.range(0, samples).forEach(_ -> spreader.observe(cores));
  }

  private List<Integer> loopsInUse() {
    return IntStream.range(0, 100)
        .mapToObj(lot -> spreader.loopFor(lot % LOOPS, lot))
        .distinct()
        .sorted()
        .toList();
  }
}
