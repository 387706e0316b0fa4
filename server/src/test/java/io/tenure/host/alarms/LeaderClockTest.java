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

  /** See journal/bugs/alarm-rings-early-by-the-leaders-clock.md. The leader's time is 6,000. */
  @Test
  void clockJumpsALittleAndRunsFast_theEstimateIsNotAheadOfTheLeader_expectedToFail() {
    var leader = new LeaderClock(loop);
    leader.heard(5000);

    wallMillis += 1030;
    monotonicMillis += 1020;

    assertThat(leader.nowMillis()).isEqualTo(6020);
  }
}
