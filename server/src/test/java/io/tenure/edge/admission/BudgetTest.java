package io.tenure.edge.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BudgetTest {
  private final Budget budget = new Budget(10, 100, 200);
  private final Budget.Share lane = budget.newShare();
  private final Budget.Share others = budget.newShare();

  @Test
  void oneLanePassesItsLimit_onlyThatLaneIsFull() {
    lane.add(101);
    others.add(11);

    assertThat(lane.isExceeded()).isTrue();
    assertThat(others.isExceeded()).isFalse();
  }

  @Test
  void otherLanesFillTheEdge_aLaneKeepsOnlyItsReserveUntilTheyEmpty() {
    others.add(200);
    lane.add(10);
    assertThat(lane.isExceeded()).isFalse();

    lane.add(1);
    assertThat(lane.isExceeded()).isTrue();

    others.add(-200);
    assertThat(lane.isExceeded()).isFalse();
  }

  @Test
  void thirtyTwoLanesFillEveryBuffer_theHeapStillHasRoom() {
    Budgets all = Budgets.ofHeap();
    long heldBytes = 0;
    for (Budget kind : List.of(all.arguments(), all.events(), all.holdings(), all.copies())) {
      for (Budget.Share share : Stream.generate(kind::newShare).limit(32).toList()) {
        while (!share.isExceeded()) {
          share.add(64 << 10);
        }
        heldBytes += share.bytes();
      }
    }

    assertThat(heldBytes).isLessThan(Runtime.getRuntime().maxMemory() * 3 / 4);
  }
}
