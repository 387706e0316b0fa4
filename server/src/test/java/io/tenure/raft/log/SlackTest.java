package io.tenure.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One follower is 30 ms away, the other 70 ms, and both have saved entry 10. */
class SlackTest {
  private static final long MILLI = 1_000_000;

  private final Slack slack = new Slack();

  @BeforeEach
  void measure() {
    slack.answeredHeartbeat("near", 30 * MILLI);
    slack.answeredHeartbeat("far", 70 * MILLI);
    slack.saved("near", 10);
    slack.saved("far", 10);
  }

  @Test
  void nearFollowerKeepsUp_onlyTheFarOneAndTheLeadersDiskMayWait() {
    assertThat(slack.sendIntervalNanos("near")).isZero();
    assertThat(slack.sendIntervalNanos("far")).isEqualTo(20 * MILLI);
    assertThat(slack.syncIntervalNanos()).isEqualTo(10 * MILLI);
  }

  @Test
  void aLearnerIsNearestOfAll_onlyItWaitsMore() {
    slack.answeredHeartbeat("learner", 2 * MILLI);
    slack.setLearners(Set.of("learner"));
    slack.answeredHeartbeat("learner", 2 * MILLI);
    slack.saved("learner", 11);

    assertThat(slack.sendIntervalNanos("near")).isZero();
    assertThat(slack.sendIntervalNanos("learner")).isEqualTo(25 * MILLI);
  }

  @Test
  void farFollowerOvertakes_neitherWaits() {
    slack.saved("far", 11);

    assertThat(slack.sendIntervalNanos("far")).isZero();
    assertThat(slack.sendIntervalNanos("near")).isZero();
  }

  @Test
  void oneHeartbeatIsVeryLate_littleChanges() {
    slack.answeredHeartbeat("near", 400 * MILLI);

    assertThat(slack.sendIntervalNanos("near")).isZero();
    assertThat(slack.syncIntervalNanos()).isLessThan(11 * MILLI);
  }

  @Test
  void oneHeartbeatIsQuick_theLeadersDiskWaitsLessAtOnce() {
    slack.answeredHeartbeat("near", 3 * MILLI);

    assertThat(slack.syncIntervalNanos()).isEqualTo(MILLI);
  }
}
