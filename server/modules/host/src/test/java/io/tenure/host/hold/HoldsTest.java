package io.tenure.host.hold;

import static io.tenure.wire.Death.Cause.CRASH;
import static io.tenure.wire.Death.Cause.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.Death;
import io.tenure.wire.Deaths;
import io.tenure.wire.Hold;
import io.tenure.wire.Suspects;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HoldsTest {
  private static final long BAD = Suspects.of("job/bad", /* isEffect= */ false);

  private final Holds holds = new Holds();
  private long nowNanos;
  private long process;

  @Test
  void codeEndsHostAfterHost_eachHoldEndsByItself_andTheyDoubleUpToALimit() {
    for (int seconds : new int[] {60, 120, 240, 480, 960, 960}) {
      die(CRASH, BAD);
      assertThat(secondsLeftIn(holds)).isEqualTo(seconds);
      assertThat(holds.enforced(nowNanos)).map(Hold::getObject).containsExactly("job/bad");
      pass(Duration.ofSeconds(seconds));
      assertThat(secondsLeftIn(holds)).isZero();
      assertThat(holds.enforced(nowNanos)).isEmpty();
      assertThat(holds.areTopical(nowNanos)).isFalse();
    }
    pass(Duration.ofHours(2));
    die(CRASH, BAD);
    assertThat(secondsLeftIn(holds)).isEqualTo(60);
  }

  @Test
  void hostsVanish_onlyASecondDeathSoonAfterTheFirstHolds() {
    die(UNKNOWN, BAD);
    pass(Duration.ofMinutes(21));
    die(UNKNOWN, BAD);
    assertThat(secondsLeftIn(holds)).isZero();
    die(UNKNOWN, BAD);
    assertThat(secondsLeftIn(holds)).isEqualTo(60);
  }

  @Test
  void codeRunsHarmlesslyOnAnotherHostBetweenTwoKills_itIsNotHeld() {
    die(UNKNOWN, BAD);
    Deaths stale = holds.deaths(nowNanos);
    var other = new Holds();
    other.learn(stale, nowNanos);
    other.acquit(BAD, nowNanos);
    holds.learn(other.deaths(nowNanos), nowNanos);
    holds.learn(stale, nowNanos);

    die(UNKNOWN, BAD);

    assertThat(secondsLeftIn(holds)).isZero();
  }

  @Test
  void onlyARunThatEndsADoubt_isToBeSaved() {
    die(UNKNOWN, BAD);
    holds.acquit(BAD, nowNanos);
    assertThat(holds.takeNewAcquittals()).isTrue();

    holds.acquit(BAD, nowNanos);
    assertThat(holds.takeNewAcquittals()).isFalse();
  }

  @Test
  void newsGoesRoundAndRound_itCountsOnceAndKeepsItsAge() {
    die(CRASH, BAD);
    pass(Duration.ofSeconds(20));
    var newcomer = new Holds();
    assertThat(newcomer.learn(holds.deaths(nowNanos), nowNanos)).isTrue();
    assertThat(holds.learn(newcomer.deaths(nowNanos), nowNanos)).isFalse();
    assertThat(secondsLeftIn(newcomer)).isEqualTo(40);
    assertThat(secondsLeftIn(holds)).isEqualTo(40);
  }

  @Test
  void manyHostsAreKilled_theListIsBounded_andAHoldStays() {
    die(CRASH, BAD);
    for (long other = 0; other < 100; other++) {
      die(UNKNOWN, other);
    }
    assertThat(holds.deaths(nowNanos).getDeathsCount()).isEqualTo(Holds.MOST_DEATHS);
    assertThat(secondsLeftIn(holds)).isEqualTo(60);
  }

  @Test
  void hundredsAreSuspectedTogether_allAreHeld_andTheyComeFreeOneAfterAnother() {
    List<Long> suspects = LongStream.range(0, 200).boxed().toList();
    var death = Death.newBuilder().setCause(CRASH).addAllSuspects(suspects);
    holds.learn(Deaths.newBuilder().addDeaths(death).build(), nowNanos);

    assertThat(
            suspects.stream()
                .map(it -> holds.on(it, "job/x", nowNanos).orElseThrow().getSecondsLeft())
                .distinct())
        .allMatch(seconds -> seconds >= 60 && seconds <= 90)
        .hasSizeGreaterThan(25);
  }

  @Test
  void aDeathIsHeardOfOnlyAfterTheCodeHasRunElsewhere_itIsAcquitted() {
    holds.acquit(BAD, nowNanos);
    pass(Duration.ofSeconds(2));
    var frozen = Death.newBuilder().setProcess(++process).addSuspects(BAD).setAgeMillis(3000);
    holds.learn(Deaths.newBuilder().addDeaths(frozen).build(), nowNanos);

    die(UNKNOWN, BAD);
    assertThat(secondsLeftIn(holds)).isZero();

    die(UNKNOWN, BAD);
    assertThat(secondsLeftIn(holds)).isEqualTo(60);
  }

  @Test
  void aHostWasDownDuringAnAcquittal_itIsToldWhenItBringsTheDoubtBack() {
    die(UNKNOWN, BAD);
    Deaths stale = holds.deaths(nowNanos);
    holds.acquit(BAD, nowNanos);
    pass(Duration.ofMinutes(2));
    holds.learn(holds.deaths(nowNanos), nowNanos);
    assertThat(holds.areTopical(nowNanos)).isFalse();

    holds.learn(stale, nowNanos);

    assertThat(holds.areTopical(nowNanos)).isTrue();
  }

  private void die(Death.Cause cause, long suspect) {
    var death = Death.newBuilder().setProcess(++process).setCause(cause).addSuspects(suspect);
    holds.learn(Deaths.newBuilder().addDeaths(death).build(), nowNanos);
  }

  private void pass(Duration time) {
    nowNanos += time.toNanos();
  }

  private int secondsLeftIn(Holds known) {
    return known.on(BAD, "job/bad", nowNanos).map(Hold::getSecondsLeft).orElse(0);
  }
}
