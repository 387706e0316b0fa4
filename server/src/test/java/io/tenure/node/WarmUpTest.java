package io.tenure.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class WarmUpTest {
  @Test
  void rehearsalGetsNoCore_theNodeIsReadyWithinTenSeconds_andStandbysStillKeepItsObjects() {
    var warmUp = new WarmUp(true);

    assertThat(warmUp.holdsUpReadiness(Duration.ofSeconds(3))).isTrue();
    assertThat(warmUp.holdsUpReadiness(Duration.ofSeconds(9))).isFalse();
    assertThat(warmUp.isCold()).isTrue();
  }
}
