package io.tenure.raft.election;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.Timeouts;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The leader's last word came at 0 ms. Replica b has rank 1, and c rank 2. */
class ElectionTimerTest {
  private final ElectionTimer b = new ElectionTimer(Timeouts.DEFAULT.electionNanos(), false, at(0));
  private final ElectionTimer c = new ElectionTimer(Timeouts.DEFAULT.electionNanos(), false, at(0));

  @Test
  void leaderFallsSilent_replicasAskByRank_andAskAgain() {
    assertThat(b.takeTurn(1, at(1099))).isFalse();
    assertThat(b.takeTurn(1, at(1100))).isTrue();
    assertThat(c.takeTurn(2, at(1100))).isFalse();
    assertThat(c.takeTurn(2, at(1200))).isTrue();
    assertThat(b.takeTurn(1, at(1250))).isFalse();
    assertThat(b.takeTurn(1, at(1300))).isTrue();
  }

  @Test
  void leaderResigns_replicasAskByRank_beforeItAsksAgainItself() {
    b.leaderResigned(at(100));
    c.leaderResigned(at(100));

    assertThat(b.takeTurn(1, at(449))).isFalse();
    assertThat(b.takeTurn(1, at(450))).isTrue();
    assertThat(c.takeTurn(2, at(549))).isFalse();
    assertThat(c.takeTurn(2, at(550))).isTrue();
  }

  /** Each time that it asks, it may raise another's term, which a leader then has to overtake. */
  @Test
  void partialVoterHearsOfNoLeaderForLong_itRestsForFourSecondsInTwelve() {
    assertThat(timesAskedByAPartialVoter(0, 8000)).isEqualTo(30);
    assertThat(timesAskedByAPartialVoter(8000, 12_000)).isZero();
    assertThat(timesAskedByAPartialVoter(12_000, 20_000)).isEqualTo(40);
    assertThat(timesAskedByAPartialVoter(20_000, 24_000)).isZero();
  }

  @Test
  void twoPartialVotersAlwaysAskAtOnceAndGrantEachOther_oneMaySoonStand() {
    boolean mayStand = false;
    for (int millis = 12_000; millis < 14_000; millis++) {
      if (b.takeTurn(ElectionTimer.LAST_RANK, at(millis))) {
        b.granted(ElectionTimer.LAST_RANK, ElectionTimer.LAST_RANK, at(millis));
        mayStand |= b.mayStand(at(millis));
      }
    }

    assertThat(mayStand).isTrue();
  }

  /** Neither ever wins here, as if only the other could reach the third replica. */
  @ParameterizedTest
  @CsvSource({"0, 0", "150, 0", "-150, 0", "1500, 0", "-1500, 0", "0, 6000"})
  void twoPartialVoters_eachSoonHasASecondInWhichOnlyItAsks(int laterByMillis, int cutForMillis) {
    long timeoutNanos = Timeouts.DEFAULT.electionNanos();
    var rivals =
        List.of(
            new ElectionTimer(timeoutNanos, false, at(0)),
            new ElectionTimer(timeoutNanos, false, at(laterByMillis)));
    int[] timesAlone = new int[2];
    int[] mostTimesAlone = new int[2];
    for (int millis = 0; millis < cutForMillis + 16_000; millis++) {
      long nowNanos = at(millis);
      List<Boolean> asks =
          rivals.stream().map(it -> it.takeTurn(ElectionTimer.LAST_RANK, nowNanos)).toList();
      for (int asker = 0; asker < 2 && millis >= cutForMillis; asker++) {
        if (asks.get(asker)) {
          rivals.get(1 - asker).grantedToRival(/* hasLowerName= */ asker == 1, nowNanos);
          timesAlone[1 - asker] = 0;
          mostTimesAlone[asker] = Math.max(mostTimesAlone[asker], ++timesAlone[asker]);
        }
      }
    }

    assertThat(Math.min(mostTimesAlone[0], mostTimesAlone[1])).isGreaterThan(5);
  }

  private long timesAskedByAPartialVoter(int fromMillis, int toMillis) {
    return IntStream.range(fromMillis, toMillis)
        .filter(millis -> b.takeTurn(ElectionTimer.LAST_RANK, at(millis)))
        .count();
  }

  @Test
  void homeIsLetIn_itAsksAtOnce() {
    assertThat(new ElectionTimer(Timeouts.DEFAULT.electionNanos(), true, at(0)).takeTurn(0, at(0)))
        .isTrue();
  }

  @Test
  void bothAskAndBothGrant_onlyTheHigherRankStands() {
    assertThat(b.takeTurn(1, at(1200))).isTrue();
    assertThat(c.takeTurn(2, at(1200))).isTrue();
    b.granted(1, 2, at(1275));
    c.granted(2, 1, at(1275));

    assertThat(b.mayStand(at(1350))).isTrue();
    assertThat(c.mayStand(at(1350))).isFalse();
  }

  @Test
  void higherRankGrantsBeforeItHasAsked_itHoldsBack() {
    b.granted(1, 2, at(1050));

    assertThat(b.takeTurn(1, at(1100))).isFalse();
    assertThat(b.takeTurn(1, at(1650))).isTrue();
  }

  @Test
  void askerNeverHearsTheAnswer_itCannotHoldOthersBackForEver() {
    for (int millis = 1000; millis <= 1800; millis += 200) {
      b.granted(1, 0, at(millis));
    }

    assertThat(b.takeTurn(1, at(1800))).isTrue();
  }

  @Test
  void leaderIsHeardAgain_aLateGrantNoLongerCounts() {
    assertThat(b.takeTurn(1, at(1100))).isTrue();
    b.contented(at(1150));

    assertThat(b.mayStand(at(1250))).isFalse();
  }

  /** Monotonic time may wrap around, and here it does. */
  private static long at(int millis) {
    return Long.MAX_VALUE + Duration.ofMillis(millis).minusSeconds(1).toNanos();
  }
}
