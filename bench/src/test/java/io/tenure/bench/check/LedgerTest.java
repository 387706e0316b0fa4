package io.tenure.bench.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class LedgerTest {
  @Test
  void afterEarlierRuns_newWritesFollowWhatTheFirstReadShowed() {
    Ledger ledger = new Ledger(0, 2, 1000, 5);
    ledger.applied(900, 7);
    ledger.settle();

    assertThat(ledger.send(0, 0)).isEqualTo(1001);
    assertThatThrownBy(() -> ledger.applied(1001, 7)).hasMessageContaining("different runs");
    assertThatThrownBy(() -> ledger.applied(900, 8)).hasMessageContaining("different runs");
    assertThatThrownBy(() -> ledger.read(9, 7)).hasMessageContaining("were sent");
    ledger.acknowledged(1001, 8, 7);
    assertThat(ledger.ordinalOf(8)).isEqualTo(1001);
  }

  @Test
  void writesThatFillSeveralPages_areAllRemembered() {
    int writes = 5000;
    Ledger ledger = new Ledger(0, 20);
    for (int i = 0; i < writes; i++) {
      ledger.send((i - 100) * 3_000_000_001L, i % 3);
    }
    for (int i = 0; i < writes; i++) {
      ledger.applied(21 + i, 20 + writes - i);
    }

    for (int i = 0; i < writes; i++) {
      assertThat(ledger.ordinalOf(20 + writes - i)).isEqualTo(21 + i);
      assertThat(ledger.dueNanos(21 + i)).isEqualTo((i - 100) * 3_000_000_001L);
      assertThat(ledger.writerRegion(21 + i)).isEqualTo(i % 3);
    }
  }
}
