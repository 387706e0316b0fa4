package io.tenure.coordinator.membership;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cluster.Layout;
import io.tenure.kv.MemoryTable;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Overview;
import io.tenure.wire.Question;
import io.tenure.wire.Report;
import org.junit.jupiter.api.Test;

/** The silence of a node, as {@code status} shows it. */
class UnheardNodeTest {
  @Test
  void nodeIsRemoved_itsSilenceStillCountsFromItsLastReport() {
    var census = new Census(0);
    census.advanceTo(SECONDS.toNanos(80));
    NodeInfo node = NodeInfo.newBuilder().setId("a-1").build();
    census.note(Report.newBuilder().setNode(node).build());
    census.advanceTo(SECONDS.toNanos(94));

    // Each later map forgets it again.
    census.forget("a-1");
    census.forget("a-1");

    var layout = new Layout(ClusterMap.newBuilder().addNodes(node).build());
    var question = Question.newBuilder().setOverview(Question.Plain.getDefaultInstance()).build();
    Overview overview =
        new OperatorRequests(new MemoryTable())
            .answer(question, layout, census)
            .orElseThrow()
            .getOverview();
    assertThat(overview.getSightings(0).getSilentMillis()).isEqualTo(SECONDS.toMillis(14));
  }
}
