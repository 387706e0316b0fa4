package io.tenure.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EdgeSelectorTest {
  private static final URI NEAR = URI.create("http://near");
  private static final URI MIDDLE = URI.create("http://middle");
  private static final URI FAR = URI.create("http://far");

  private final Map<URI, CompletableFuture<Boolean>> probes = new HashMap<>();
  private long nowNanos;
  private final EdgeSelector selector =
      new EdgeSelector(
          List.of(NEAR, MIDDLE, FAR),
          edge -> probes.computeIfAbsent(edge, _ -> new CompletableFuture<>()),
          () -> nowNanos);

  @Test
  void manyCallsReportOneFailure_itMovesOnOnce() {
    selector.failed(NEAR);
    selector.failed(NEAR);

    assertThat(selector.current()).isEqualTo(MIDDLE);
    assertThat(probes).isEmpty();
  }

  @Test
  void nearerEdgeIsReadyAgain_itIsUsedOnlyOnceAProbeHasShownThat() {
    selector.failed(NEAR);
    selector.failed(MIDDLE);
    nowNanos += EdgeSelector.PROBE_INTERVAL.toNanos();
    assertThat(selector.current()).isEqualTo(FAR);

    probes.get(NEAR).complete(false);
    probes.get(MIDDLE).complete(true);

    assertThat(selector.current()).isEqualTo(MIDDLE);
  }
}
