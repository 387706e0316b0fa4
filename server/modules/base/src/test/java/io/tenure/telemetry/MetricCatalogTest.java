package io.tenure.telemetry;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.junit.jupiter.api.Test;

class MetricCatalogTest {
  private static final String CALLS = "tenure.method.calls";

  @Test
  void applicationHasVeryManyMethods_theRestShareOneSeries() {
    var registry = new SimpleMeterRegistry();
    registry.config().meterFilter(new MetricCatalog());

    for (int round = 0; round < 2; round++) {
      for (int i = 0; i < 1000; i++) {
        registry.counter(CALLS, "type", "big", "method", "m" + i).increment();
      }
    }

    assertThat(registry.get(CALLS).counters()).hasSize(MetricCatalog.MOST_METHODS + 1);
    Counter first = registry.get(CALLS).tag("method", "m0").counter();
    assertThat(first.count()).isEqualTo(2);
    assertThat(first.getId().getDescription()).contains("by type, method and outcome");
    assertThat(registry.get(CALLS).tag("type", "(other)").counter().count())
        .isEqualTo(2 * (1000 - MetricCatalog.MOST_METHODS));
  }
}
