package io.tenure.security;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RateLimiterTest {
  private long nowNanos = -5;
  private final RateLimiter limiter = new RateLimiter(10, () -> nowNanos);

  @Test
  void aCallerFloods_getsOneBurstAndThenItsRate() {
    assertThat(admittedOf("ann", 100)).isEqualTo(10);
    assertThat(admittedOf("bob", 3)).isEqualTo(3);

    nowNanos += MILLISECONDS.toNanos(300);
    assertThat(admittedOf("ann", 100)).isEqualTo(3);

    nowNanos += MILLISECONDS.toNanos(60_000);
    assertThat(admittedOf("ann", 100)).isEqualTo(10);
  }

  private long admittedOf(String caller, int calls) {
    return IntStream.range(0, calls).filter(_ -> limiter.tryAcquire(caller)).count();
  }
}
