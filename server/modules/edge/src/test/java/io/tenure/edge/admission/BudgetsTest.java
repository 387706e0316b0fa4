package io.tenure.edge.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.flow.ByteBudget;
import io.tenure.flow.Limiter;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BudgetsTest {
  private static final long HEAP_BYTES = 1L << 30;

  @Test
  void thirtyTwoLanesFillEveryBuffer_theHeapStillHasRoom() {
    Budgets all = Budgets.of(HEAP_BYTES);
    long heldBytes = 0;
    for (ByteBudget kind :
        List.of(all.queued(), all.calls(), all.events(), all.fetches(), all.connections())) {
      for (Limiter lane : Stream.generate(kind::newLimiter).limit(32).toList()) {
        while (lane.tryAcquire(Limiter.SMALL_BYTES)) {}
        heldBytes += lane.bytes();
      }
    }

    assertThat(heldBytes).isLessThan(HEAP_BYTES * 3 / 4);
  }
}
