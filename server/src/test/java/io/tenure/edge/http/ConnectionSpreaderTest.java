package io.tenure.edge.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConnectionSpreaderTest {
  private static final int LOOPS = 4;

  private final ConnectionSpreader spreader = new ConnectionSpreader(LOOPS);

  @Test
  void underALastingLightLoad_connectionsGatherOnOneLoop() {
    observe(0.3, ConnectionSpreader.CALM_SAMPLES - 1);
    assertThat(loopsInUse()).containsExactly(0, 1, 2, 3);

    observe(0.3, LOOPS * ConnectionSpreader.CALM_SAMPLES);
    assertThat(loopsInUse()).containsExactly(0);
  }

  @Test
  void whenTheOneLoopIsSaturated_oneSampleWidensIt() {
    observe(0.3, LOOPS * ConnectionSpreader.CALM_SAMPLES);

    observe(1, 1);
    assertThat(loopsInUse()).containsExactly(0, 1, 2);
    observe(3, 1);
    assertThat(loopsInUse()).containsExactly(0, 1, 2, 3);
  }

  @Test
  void underASteadyLoad_theWidthSettles() {
    for (int percent = 1; percent < 100 * LOOPS; percent++) {
      observe(percent / 100.0, LOOPS * ConnectionSpreader.CALM_SAMPLES);
      List<Integer> settled = loopsInUse();
      for (int i = 0; i < 2 * ConnectionSpreader.CALM_SAMPLES; i++) {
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
