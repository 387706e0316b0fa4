package io.tenure.edge;

import static io.tenure.edge.ArgumentBudget.MAX_EDGE_BYTES;
import static io.tenure.edge.ArgumentBudget.MAX_LANE_BYTES;
import static io.tenure.edge.ArgumentBudget.RESERVED_LANE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ArgumentBudgetTest {
  private final ArgumentBudget budget = new ArgumentBudget();
  private final ArgumentBudget.Share lane = budget.new Share();
  private final ArgumentBudget.Share others = budget.new Share();

  @Test
  void oneLaneHoldsItsLimit_onlyThatLaneIsFull() {
    lane.add(MAX_LANE_BYTES);
    others.add(RESERVED_LANE_BYTES);

    assertThat(lane.isFull()).isTrue();
    assertThat(others.isFull()).isFalse();
  }

  @Test
  void otherLanesFillTheEdge_aLaneKeepsOnlyItsReserveUntilTheyEmpty() {
    others.add(MAX_EDGE_BYTES);
    assertThat(lane.isFull()).isFalse();

    lane.add(RESERVED_LANE_BYTES);
    assertThat(lane.isFull()).isTrue();

    others.add(-MAX_EDGE_BYTES);
    assertThat(lane.isFull()).isFalse();
  }
}
