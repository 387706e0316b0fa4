package io.tenure.net.detour;

import static io.tenure.net.detour.RetrySchedule.ATTEMPTS_PER_SECOND;
import static io.tenure.net.detour.RetrySchedule.BURST;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RetryScheduleTest {
  /** As many as there are in a region of the largest cluster. */
  private static final int PEERS = 333;

  private static final long ROUND_NANOS = Duration.ofMillis(400).toNanos();

  private final RetrySchedule<Integer> schedule = new RetrySchedule<>(0);
  private final Set<Integer> reached = new HashSet<>();
  private long nowNanos;

  @Test
  void aRegionIsLost_attemptsStayAtAFewEachSecond() {
    addPeers(0, PEERS);

    assertThat(failFor(60)).hasSizeLessThanOrEqualTo(BURST + 60 * ATTEMPTS_PER_SECOND);
  }

  @Test
  void aRegionIsBehindACut_allOfItIsReachedWithinThreeSeconds() {
    addPeers(0, PEERS);

    succeedFor(3);

    assertThat(reached).hasSize(PEERS);
  }

  @Test
  void aRegionIsLostLongAfterACut_theOldSuccessesBuyNoBurst() {
    addPeers(0, PEERS);
    succeedFor(3);
    nowNanos += Duration.ofMinutes(2).toNanos();
    addPeers(PEERS, 2 * PEERS);

    assertThat(failFor(1)).hasSizeLessThanOrEqualTo(BURST + 2 * ATTEMPTS_PER_SECOND);
  }

  @Test
  void manyPeersAreLongDead_aNewOneGoesFirst() {
    addPeers(0, PEERS);
    failFor(200);

    addPeers(PEERS, PEERS + 1);

    assertThat(round()).startsWith(PEERS);
  }

  @Test
  void onePeerStaysDead_itIsTriedRarelyButNeverGivenUp() {
    addPeers(0, 1);
    failFor(60);

    long expected = 400 / RetrySchedule.LONGEST_PAUSE.toSeconds();
    assertThat((long) failFor(400).size()).isBetween(expected - 1, expected + 1);
  }

  private void addPeers(int from, int to) {
    for (int peer = from; peer < to; peer++) {
      schedule.add(peer, nowNanos);
    }
  }

  private List<Integer> failFor(int seconds) {
    List<Integer> tried = new ArrayList<>();
    for (long end = nowNanos + Duration.ofSeconds(seconds).toNanos(); nowNanos < end; ) {
      tried.addAll(round());
    }
    return tried;
  }

  private void succeedFor(int seconds) {
    for (long end = nowNanos + Duration.ofSeconds(seconds).toNanos(); nowNanos < end; ) {
      for (int peer : round()) {
        reached.add(peer);
        schedule.succeeded();
      }
    }
  }

  private List<Integer> round() {
    nowNanos += ROUND_NANOS;
    return schedule.takeDue(peer -> !reached.contains(peer), nowNanos).stream()
        .map(RetrySchedule.Attempt::key)
        .toList();
  }
}
