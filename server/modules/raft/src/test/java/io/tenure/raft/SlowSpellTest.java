package io.tenure.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SlowSpellTest {
  private static final long MILLI = 1_000_000;

  private final SlowSpell spell = new SlowSpell(0);
  private long nowNanos;

  @Test
  void theSlowerItsErrands_theSoonerItIsBelieved_butNeverWithinASecond() {
    assertThat(millisUntilBelieved(50)).isEqualTo(4000);
    assertThat(millisUntilBelieved(200)).isEqualTo(1000);
    assertThat(millisUntilBelieved(5000)).isEqualTo(1000);
  }

  @Test
  void itIsSlowAgainAndAgainForAMoment_thoseDoNotAddUp() {
    for (int i = 0; i < 100; i++) {
      nowNanos += 750 * MILLI;
      assertThat(spell.extend(300 * MILLI, nowNanos)).isFalse();
      nowNanos += 250 * MILLI;
      spell.end(nowNanos);
    }
  }

  private long millisUntilBelieved(long errandMillis) {
    long begunNanos = nowNanos;
    spell.end(nowNanos);
    do {
      nowNanos += 250 * MILLI;
    } while (!spell.extend(errandMillis * MILLI, nowNanos));
    return (nowNanos - begunNanos) / MILLI;
  }
}
