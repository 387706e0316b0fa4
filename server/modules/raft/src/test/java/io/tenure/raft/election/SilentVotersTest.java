package io.tenure.raft.election;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.raft.ReplicaId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SilentVotersTest {
  /** Expected to fail: see journal/bugs/stop-just-after-7-s-of-a-loss-strands-shards.md. */
  @Test
  void theLeaderIsLost_itsSilenceCountsFromTheLoss_expectedToFail() {
    var lost = new ReplicaId("a", 0);
    var silence = new SilentVoters(0);

    for (int millis = 100; millis <= 7200; millis += 100) {
      long nowNanos = MILLISECONDS.toNanos(millis);
      if (millis <= 1400) {
        silence.tickAsFollower(/* quietNanos= */ nowNanos, nowNanos);
      } else {
        silence.tick(List.of(lost), nowNanos);
      }
    }

    assertThat(silence.missingFor(0)).isEqualTo(Map.of(lost, MILLISECONDS.toNanos(7200 - 1400)));
  }
}
