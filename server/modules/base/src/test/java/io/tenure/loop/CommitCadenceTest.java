package io.tenure.loop;

import static io.tenure.loop.Cadence.LONGEST_PERIOD_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommitCadenceTest {
  private static final long MILLISECOND = 1_000_000;

  private long nowNanos = -300 * MILLISECOND;
  private long tookNanos = 32 * MILLISECOND;
  private CpuLoad cpu = CpuLoad.LIGHT;
  private final CommitCadence cadence = new CommitCadence(nowNanos);

  @Test
  void aLightLoad_waitsOnlyWhileCoresAreBusy() {
    assertThat(beatAt(1000, 3).isNone()).isTrue();

    cpu = CpuLoad.MODERATE;
    assertThat(beatAt(1000, 3).periodNanos()).isEqualTo(LONGEST_PERIOD_NANOS);
  }

  @Test
  void aHeavyLoad_getsAQuickerBeatUnlessItsBatchesAreSmall() {
    assertThat(beatAt(7000, 3).periodNanos()).isEqualTo(LONGEST_PERIOD_NANOS);
    assertThat(beatAt(20_000, 3).periodNanos()).isEqualTo(LONGEST_PERIOD_NANOS / 2);
    assertThat(beatAt(20_000, 40).periodNanos()).isEqualTo(LONGEST_PERIOD_NANOS);
  }

  @Test
  void onFullCores_aHeavyLoadKeepsTheSlowBeat() {
    cpu = CpuLoad.FULL;
    assertThat(beatAt(20_000, 3).periodNanos()).isEqualTo(LONGEST_PERIOD_NANOS);
  }

  @Test
  void commitsAreQuick_thereIsNoBeat_andOneStallDoesNotBringOne() {
    cpu = CpuLoad.FULL;
    tookNanos = 2 * MILLISECOND;
    assertThat(beatAt(20_000, 3).isNone()).isTrue();

    cadence.committed(500 * MILLISECOND);
    assertThat(cadence.isNear()).isTrue();
  }

  @Test
  void theNearFollowerIsLost_aFewCommitsShowTheDistance() {
    cadence.committed(MILLISECOND);
    for (int i = 0; i < 16; i++) {
      cadence.committed(80 * MILLISECOND);
    }

    assertThat(cadence.isNear()).isFalse();
  }

  private Beat beatAt(int operationsPerSecond, int senders) {
    for (int i = 0; i < 100; i++) {
      nowNanos += 10 * MILLISECOND;
      cadence.committed(tookNanos);
      cadence.arrived(operationsPerSecond / 100, senders, nowNanos);
    }
    return cadence.beat(cpu);
  }
}
