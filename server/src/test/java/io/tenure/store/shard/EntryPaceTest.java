package io.tenure.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.loop.CpuLoad;
import io.tenure.wire.BatchResult.Pace;
import org.junit.jupiter.api.Test;

class EntryPaceTest {
  private static final long MILLISECOND = 1_000_000;

  private long nowNanos = -300 * MILLISECOND;
  private CpuLoad cpu = CpuLoad.LIGHT;
  private final EntryPace pace = new EntryPace(nowNanos);

  @Test
  void aLightLoad_waitsOnlyWhileCoresAreBusy() {
    assertThat(paceAt(1000, 3)).isEqualTo(Pace.AT_ONCE);
    assertThat(pace.intervalNanos()).isZero();

    cpu = CpuLoad.MODERATE;
    assertThat(paceAt(1000, 3)).isEqualTo(Pace.USUAL);
    assertThat(pace.intervalNanos()).isEqualTo(2 * MILLISECOND);
  }

  @Test
  void aHeavyLoad_getsTheQuickBeatUnlessItsBatchesAreSmall() {
    assertThat(paceAt(7000, 3)).isEqualTo(Pace.USUAL);
    assertThat(paceAt(20_000, 3)).isEqualTo(Pace.QUICK);
    assertThat(paceAt(20_000, 40)).isEqualTo(Pace.USUAL);
  }

  @Test
  void aLoadNearALimit_keepsThePaceThatItHas() {
    assertThat(paceAt(2200, 3)).isEqualTo(Pace.USUAL);
    assertThat(paceAt(1800, 3)).isEqualTo(Pace.AT_ONCE);
    assertThat(paceAt(2200, 3)).isEqualTo(Pace.AT_ONCE);
  }

  @Test
  void onFullCores_aHeavyLoadKeepsTheUsualBeat() {
    cpu = CpuLoad.FULL;
    assertThat(paceAt(20_000, 3)).isEqualTo(Pace.USUAL);
  }

  private Pace paceAt(int operationsPerSecond, int senders) {
    for (int i = 0; i < 100; i++) {
      nowNanos += 10 * MILLISECOND;
      pace.logged(operationsPerSecond / 100, senders, cpu, nowNanos);
    }
    return pace.pace();
  }
}
