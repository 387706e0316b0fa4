package io.tenure.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class LostHistoryTest {
  private static final ClusterMap RESTORED = ClusterMap.newBuilder().setGeneration(7).build();
  private static final ClusterMap ORDINARY = ClusterMap.getDefaultInstance();

  @Test
  void clientNamesNoGeneration_onlyARestoredClusterDoubtsIt() {
    assertThat(Generations.isAnotherHistory(RESTORED, OptionalLong.empty())).isTrue();
    assertThat(Generations.isAnotherHistory(ORDINARY, OptionalLong.empty())).isFalse();
  }

  @Test
  void clientNamesAGeneration_itIsBelievedOnlyInThatOne() {
    assertThat(Generations.isAnotherHistory(RESTORED, OptionalLong.of(7))).isFalse();
    assertThat(Generations.isAnotherHistory(RESTORED, OptionalLong.of(0))).isTrue();
    assertThat(Generations.isAnotherHistory(ORDINARY, OptionalLong.of(7))).isTrue();
  }
}
