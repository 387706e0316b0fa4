package io.tenure.host.alarms;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.loop.Loop;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

class LeaderClockTest {
  private long wallMillis = 5000;
  private long monotonicMillis;

  private final Loop loop =
      (Loop)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {Loop.class},
              (_, method, _) ->
                  method.getName().equals("wallMillis")
                      ? wallMillis
                      : MILLISECONDS.toNanos(monotonicMillis));

  @Test
  void clockJumpsALittleAndRunsFast_onlyTheLeadersWordCounts() {
    var leader = new LeaderClock(loop, 5000);

    wallMillis += 1030;
    monotonicMillis += 1020;

    assertThat(leader.reachedMillis()).isEqualTo(5000);
    leader.heard(6000, /* isFromAfar= */ false);
    assertThat(leader.reachedMillis()).isEqualTo(6000);
  }

  @Test
  void leaderIsFarAndHostsClocksAreAQuarterFast_itsReadingNeverGetsAhead() {
    var leader = new LeaderClock(loop, 5000);
    leader.heard(5000, /* isFromAfar= */ true);

    for (long trueMillis = 5004; trueMillis < 7000; trueMillis += 4) {
      wallMillis += 5;
      monotonicMillis += 5;
      assertThat(leader.reachedMillis()).isEqualTo(Math.min(trueMillis, 5200));
    }
  }

  @Test
  void leadersClockIsAhead_theHostsOwnCounts() {
    assertThat(new LeaderClock(loop, 9000).reachedMillis()).isEqualTo(5000);
  }
}
