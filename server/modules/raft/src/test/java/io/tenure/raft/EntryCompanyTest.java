package io.tenure.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.loop.ManualLoop;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class EntryCompanyTest {
  private static final long PATIENCE_NANOS = Duration.ofMillis(5).toNanos();

  private final ManualLoop loop = new ManualLoop();
  private final EntryCompany company = new EntryCompany(loop);
  private int released;

  @Test
  void othersLeaveInASteadyStream_anEntryGoesWithTheNext() {
    stream(2, 20);

    assertThat(tryToAwait(PATIENCE_NANOS)).isTrue();
    loop.runFor(2);
    assertThat(released).isZero();
    company.entryLeaves(loop.nanoTime());
    assertThat(released).isOne();

    loop.runFor(100);
    assertThat(released).isOne();
  }

  @Test
  void theStreamStops_anEntryWaitsOnlyBriefly_andTheNextNotAtAll() {
    stream(2, 20);
    tryToAwait(PATIENCE_NANOS);
    stream(2, 3);
    assertThat(tryToAwait(PATIENCE_NANOS)).isTrue();

    loop.runFor(Duration.ofNanos(EntryCompany.LONGEST_WAIT_NANOS).toMillis());

    assertThat(released).isEqualTo(2);
    assertThat(tryToAwait(PATIENCE_NANOS)).isFalse();
  }

  @Test
  void othersAreRareOrComeInBursts_orTheReplicasAreNear_noEntryWaits() {
    assertThat(tryToAwait(PATIENCE_NANOS)).isFalse();
    stream(6, 20);
    assertThat(tryToAwait(PATIENCE_NANOS)).isFalse();
    stream(30, 1);
    stream(1, 3);
    assertThat(tryToAwait(PATIENCE_NANOS)).isFalse();
    stream(1, 20);
    assertThat(tryToAwait(0)).isFalse();

    loop.runFor(100);
    assertThat(released).isZero();
  }

  private void stream(int gapMillis, int entries) {
    for (int i = 0; i < entries; i++) {
      loop.runFor(gapMillis);
      company.entryLeaves(loop.nanoTime());
    }
  }

  private boolean tryToAwait(long patienceNanos) {
    return company.tryToAwait(() -> released++, patienceNanos, loop.nanoTime());
  }
}
