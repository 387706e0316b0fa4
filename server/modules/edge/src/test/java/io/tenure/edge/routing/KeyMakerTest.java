package io.tenure.edge.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cluster.Context;
import io.tenure.loop.Loop;
import io.tenure.wire.Keys;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class KeyMakerTest implements Loop {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final long DAY_MILLIS = 86_400_000;

  private long wallMillis = START_MILLIS;
  private final KeyMaker keys =
      new KeyMaker(new Context(null, null, this, null, new SplittableRandom(1), null, null));

  @Test
  void whenASlowWallClockIsCorrected_keysFollowIt() {
    wallMillis += DAY_MILLIS;

    assertThat(Keys.timeOf(keys.next())).isEqualTo(START_MILLIS + DAY_MILLIS);
  }

  @Test
  void whenTheWallClockJumpsBack_keysDoNot() {
    wallMillis -= DAY_MILLIS;

    assertThat(Keys.timeOf(keys.next())).isEqualTo(START_MILLIS);
  }

  @Test
  void whenAHostNamesATimeThatNoKeyCanCarry_keysStayFresh() {
    keys.catchUpWith(1L << 48);

    assertThat(Keys.timeOf(keys.next())).isEqualTo(START_MILLIS);
  }

  @Override
  public long wallMillis() {
    return wallMillis;
  }

  @Override
  public long nanoTime() {
    return 0;
  }

  @Override
  public void execute(Runnable task) {}

  @Override
  public void after(long delayNanos, Runnable task) {}
}
