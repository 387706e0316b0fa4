package io.tenure.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class LostHistoryTest {
  /** Expected to fail: see journal/bugs/bare-client-keeps-a-lost-history.md. */
  @Test
  void clientNamesNoGenerationAndComesBackLate_itIsDoubted_expectedToFail() {
    ClusterMap.Builder restored = ClusterMap.newBuilder().setGeneration(7);
    restored.getRestoreBuilder().setIsComplete(true).setReloadUntilMillis(1_000);

    boolean isDoubted = Generations.isAnotherHistory(restored.build(), OptionalLong.empty(), 2_000);

    assertThatThrownBy(() -> assertThat(isDoubted).isTrue()).isInstanceOf(AssertionError.class);
  }
}
