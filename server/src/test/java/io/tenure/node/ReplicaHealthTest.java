package io.tenure.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.raft.ReplicaStatus;
import io.tenure.wire.ReplicaTrouble;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class ReplicaHealthTest {
  private final ReplicaHealth health = new ReplicaHealth("http://b:7400");
  private long seconds;

  @Test
  void aGroupIsIdle_itsReplicaIsInNoTrouble() {
    assertThat(watchFor(60, _ -> replica("", "a", 5))).isEmpty();
  }

  @Test
  void aReplicaWaitsForItsPeer_itIsSoonStuckAndNamesTheWholeCommand() {
    IntFunction<ReplicaStatus> waiting = _ -> replica("Or run ./tenure vouch.", "", 0);
    assertThat(watchFor(5, waiting).getFirst().getStuck()).isFalse();

    ReplicaTrouble trouble = watchFor(16, waiting).getFirst();

    assertThat(trouble.getStuck()).isTrue();
    assertThat(trouble.getMillis()).isEqualTo(20_000);
    assertThat(trouble.getLeaderlessMillis()).isEqualTo(20_000);
    assertThat(trouble.getDetail()).isEqualTo("Or run ./tenure vouch --node http://b:7400.");
  }

  @Test
  void aReplicaAppliesALongLog_itIsNotStuck() {
    assertThat(watchFor(600, second -> replica("Applying its log.", "a", second)))
        .singleElement()
        .matches(trouble -> !trouble.getStuck() && trouble.getLeaderlessMillis() == 0);
  }

  @Test
  void aReplicaKeepsFailingAndApplyingTheSameEntries_itIsStuck() {
    assertThat(watchFor(30, second -> replica("It failed.", "", second % 3)))
        .singleElement()
        .matches(ReplicaTrouble::getStuck);
  }

  @Test
  void aTroubleEndsAndAnotherBegins_theTimeStartsAfresh() {
    watchFor(60, _ -> replica("", "", 5));
    watchFor(1, _ -> replica("", "a", 5));

    assertThat(watchFor(2, _ -> replica("", "", 5)))
        .singleElement()
        .matches(it -> it.getLacksOnlyLeader() && !it.getStuck() && it.getMillis() == 1000);
  }

  private List<ReplicaTrouble> watchFor(int looks, IntFunction<ReplicaStatus> bySecond) {
    List<ReplicaTrouble> troubles = List.of();
    for (int second = 0; second < looks; second++) {
      troubles = health.observe(List.of(bySecond.apply(second)), SECONDS.toNanos(seconds++));
    }
    return troubles;
  }

  private static ReplicaStatus replica(String waitingFor, String leader, long appliedIndex) {
    return new ReplicaStatus(
        1, waitingFor.isEmpty(), waitingFor, leader, 1, List.of(), 0, appliedIndex, 0, 0);
  }
}
