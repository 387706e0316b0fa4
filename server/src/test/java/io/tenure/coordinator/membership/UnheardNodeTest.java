package io.tenure.coordinator.membership;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.NodeInfo;
import io.tenure.wire.Report;
import org.junit.jupiter.api.Test;

/** The silence of a node, as {@code status} shows it. */
class UnheardNodeTest {
  @Test
  void nodeIsRemoved_itsSilenceStillCountsFromItsLastReport() {
    var census = new Census(0);
    census.advanceTo(SECONDS.toNanos(80));
    census.note(Report.newBuilder().setNode(NodeInfo.newBuilder().setId("a-1")).build());
    census.advanceTo(SECONDS.toNanos(94));

    // Each later map forgets it again.
    census.forget("a-1");
    census.forget("a-1");

    assertThat(census.unheardNanos("a-1")).isEqualTo(SECONDS.toNanos(14));
  }
}
