package io.tenure.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Json;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A replica comes back to find that the log it needs is gone. */
@Order(2)
class CatchUpTest extends FaultTest {
  private static final int CHECKPOINT_BYTES = 256 << 10;
  private static final int SHAPES = 60;

  CatchUpTest() {
    super(Clusters.start("catch-up", "--", "--checkpoint-bytes=" + CHECKPOINT_BYTES));
  }

  @ParameterizedTest(name = "disk emptied: {0}")
  @ValueSource(booleans = {false, true})
  void replicaFellBehindTheTruncatedLog_catchesUpAndCanLead(boolean diskEmptied) {
    Name board = Name.fresh("board");
    Client edge = cluster.edge("b");
    Node laggard = cluster.node("a-node-1");
    edge.insist(put(board, 0).withHome("a")).value();

    laggard.kill();
    if (diskEmptied) {
      laggard.wipe();
    }
    for (int id = 1; id < SHAPES; id++) {
      edge.insistWithin(PROMISED_RECOVERY, put(board, id)).value();
    }
    cluster.restartTheDead();
    cluster.awaitLeadersAtHome();
    assertThat(laggard.metric("tenure_store_checkpoints_installed")).isPositive();

    // With the owner's region gone, the state is loaded afresh from the laggard, which now leads.
    cluster.kill(cluster.region("b"));
    JsonNode snapshot =
        laggard.client().insistWithin(PROMISED_RECOVERY, board.get("snapshot").byQuorum()).value();
    assertThat(snapshot.get("seq").intValue()).isEqualTo(SHAPES);
    for (int id = 0; id < SHAPES; id++) {
      assertThat(snapshot.at("/shapes/" + id).stringValue()).isEqualTo(shape(id));
    }
    laggard.client().insistWithin(PROMISED_RECOVERY, put(board, SHAPES)).value();
  }

  private static Call put(Name board, int id) {
    var arguments = Json.object().put("id", Integer.toString(id)).put("shape", shape(id));
    return board.post("put", arguments.toString()).withKey(Keys.timed());
  }

  /** Together the shapes fill the log many times over. */
  private static String shape(int id) {
    return (id + ",").repeat(CHECKPOINT_BYTES / 16);
  }
}
