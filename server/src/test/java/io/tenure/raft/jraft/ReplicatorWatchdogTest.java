package io.tenure.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicatorWatchdogTest {
  private static final long LAST_INDEX = 9;

  private final ReplicatorWatchdog watchdog = new ReplicatorWatchdog(0);
  private long nowNanos;

  @Test
  void peerHasTheWholeLog_heartbeatsAreEnough() {
    transfer(LAST_INDEX);

    assertThat(overdueWithin(10, this::heartbeat)).isEmpty();
  }

  @Test
  void peerIsBehindAndGetsOnlyHeartbeats_itIsOverdue() {
    transfer(LAST_INDEX - 1);

    assertThat(overdueWithin(4, this::heartbeat)).containsExactly("peer");
  }

  @Test
  void answerTakesLong_theReplicatorIsNotToBlame() {
    watchdog.transferSent("peer");

    assertThat(overdueWithin(10, this::heartbeat)).isEmpty();
  }

  @Test
  void heartbeatsEnd_thePeerIsOverdueEvenWhileEntriesFlow() {
    assertThat(overdueWithin(4, () -> transfer(LAST_INDEX))).containsExactly("peer");
  }

  @Test
  void replicaLeadsAgainAfterAWhile_itsEarlierSilenceDoesNotCount() {
    transfer(0);
    overdueWithin(3, watchdog::excuseAll);

    assertThat(overdueWithin(2, () -> {})).isEmpty();
  }

  private void transfer(long acknowledgedIndex) {
    watchdog.transferSent("peer");
    watchdog.transferEnded("peer", acknowledgedIndex);
  }

  private void heartbeat() {
    watchdog.heartbeatSent("peer");
    watchdog.heartbeatEnded("peer");
  }

  private List<String> overdueWithin(int seconds, Runnable everySecond) {
    List<String> overdue = new ArrayList<>();
    for (int second = 0; second < seconds; second++) {
      everySecond.run();
      nowNanos += Duration.ofSeconds(1).toNanos();
      overdue.addAll(watchdog.takeOverdue(LAST_INDEX, nowNanos));
    }
    return overdue;
  }
}
