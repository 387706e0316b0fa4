package io.tenure.node;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.raft.CatchUp;
import io.tenure.raft.ReplicaStatus;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CatchUpWatchTest {
  private static final ReplicaStatus WELL = replica(true, "", Optional.empty());
  private static final ReplicaStatus AT_THE_GATE = replica(false, "Waiting.", Optional.empty());
  private static final ReplicaStatus REPLAYING = replica(true, "Applying.", Optional.empty());

  private final CatchUpWatch watch = new CatchUpWatch(0);

  @Test
  void afterAStart_itIsCatchingUpUntilEveryReplicaIsWell() {
    assertThat(watch.isCatchingUp()).isTrue();
    assertThat(after(ofSeconds(1), WELL, AT_THE_GATE)).isTrue();
    assertThat(after(ofSeconds(2), WELL, REPLAYING)).isTrue();
    assertThat(after(ofSeconds(3), WELL, WELL)).isFalse();
  }

  @Test
  void later_onlyAReplicaThatIsFarBehindCounts() {
    after(ofSeconds(1), WELL);

    assertThat(after(ofSeconds(2), AT_THE_GATE)).isFalse();
    assertThat(after(ofMinutes(10), behind(Duration.ZERO))).isTrue();
    assertThat(after(ofMinutes(11), WELL)).isFalse();
  }

  @Test
  void replicaGetsNowhere_theHostIsNotKeptIdleForEver() {
    assertThat(after(ofMinutes(3), AT_THE_GATE, behind(ofMinutes(3)))).isFalse();
  }

  private boolean after(Duration uptime, ReplicaStatus... replicas) {
    watch.observe(List.of(replicas), uptime.toNanos());
    return watch.isCatchingUp();
  }

  private static ReplicaStatus behind(Duration idleFor) {
    var progress = new CatchUp(CatchUp.Stage.APPLYING_LOG, 1, 1000, ofMinutes(3), idleFor);
    return replica(true, "", Optional.of(progress));
  }

  private static ReplicaStatus replica(
      boolean isAdmitted, String waitingFor, Optional<CatchUp> catchUp) {
    return new ReplicaStatus(
        1, isAdmitted, waitingFor, "b", 1, List.of(), 0, 1, 0, 0, catchUp, false);
  }
}
