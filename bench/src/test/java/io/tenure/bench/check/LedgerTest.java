package io.tenure.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LedgerTest {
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
