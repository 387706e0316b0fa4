package io.tenure.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadQueueTest {
  private static final int MIB = 1 << 20;

  private final ByteBudget budget = new ByteBudget(0, 4 * MIB, 4 * MIB);
  private final ReadQueue queue = new ReadQueue(budget.newLimiter());
  private final List<Limiter.Permit> started = new ArrayList<>();

  @Test
  void largeReadsFillTheLimit_theNextWaitsForAnAnswerAndASmallOneDoesNot() {
    for (int i = 0; i < 10; i++) {
      queue.submit(MIB, () -> true, started::add);
    }
    assertThat(started).hasSize(3);

    queue.submit(100, () -> true, started::add);
    assertThat(started).hasSize(4);

    started.getFirst().release();
    assertThat(started).hasSize(5);
  }

  @Test
  void otherThreadsFillTheProcess_readsStillGoOneAtATime() {
    budget.newLimiter().addBytes(100 * MIB);
    queue.submit(MIB, () -> true, started::add);
    queue.submit(MIB, () -> false, started::add);
    queue.submit(MIB, () -> true, started::add);
    assertThat(started).hasSize(1);

    started.getFirst().release();
    assertThat(started).hasSize(2);
  }
}
