package io.tenure.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.loop.CpuLoad;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class WarmUpTest {
  @Test
  void rehearsalGetsNoCore_theNodeIsReadyWithinTenSeconds_andStandbysStillKeepItsObjects() {
    var warmUp = new WarmUp(true);

    assertThat(warmUp.holdsUpReadiness(Duration.ofSeconds(3))).isTrue();
    assertThat(warmUp.holdsUpReadiness(Duration.ofSeconds(9))).isFalse();
    assertThat(warmUp.isCold()).isTrue();
  }

  @Test
  void othersServeItsClients_aColdNodeLeavesThemThere() {
    assertThat(new WarmUp(true).keepsClientsAway(true, false)).isTrue();
    assertThat(new WarmUp(true).keepsClientsAway(false, true)).isFalse();
  }

  @Test
  void replicasAreCatchingUp_clientsStayAwayOnlyWhileTheCoresAreFull_andAreNotSentAwayAgain() {
    var load = new AtomicReference<>(CpuLoad.FULL);
    var warmUp = new WarmUp(false, Duration.ZERO, load::get);
    assertThat(warmUp.keepsClientsAway(true, true)).isTrue();

    load.set(CpuLoad.MODERATE);
    assertThat(warmUp.keepsClientsAway(true, true)).isFalse();

    load.set(CpuLoad.FULL);
    assertThat(warmUp.keepsClientsAway(true, true)).isFalse();
  }
}
