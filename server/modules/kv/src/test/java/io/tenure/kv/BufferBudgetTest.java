package io.tenure.kv;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BufferBudgetTest {
  private static final int MIB = 1 << 20;

  @Test
  void tablesBecomeBusyAndQuiet_theBusyOnesShareATwelfthOfTheHeap() {
    var budget = new BufferBudget(512 * MIB, 64 * MIB, 1536 * MIB);
    BufferBudget.Share one = budget.newShare();
    BufferBudget.Share other = budget.newShare();

    one.bufferEnded(one.bufferBytes());
    assertThat(one.bufferBytes()).isEqualTo(64 * MIB);
    assertThat(other.bufferBytes()).isEqualTo(3 * MIB);

    other.bufferEnded(other.bufferBytes());
    one.looksQuiet();
    for (int snapshots = 0; snapshots < 10; snapshots++) {
      one.bufferEnded(100);
    }
    assertThat(one.bufferBytes()).isEqualTo(other.bufferBytes()).isEqualTo(32 * MIB);

    one.looksQuiet();
    one.looksQuiet();
    assertThat(one.bufferBytes()).isEqualTo(3 * MIB);
    assertThat(other.bufferBytes()).isEqualTo(64 * MIB);
  }
}
