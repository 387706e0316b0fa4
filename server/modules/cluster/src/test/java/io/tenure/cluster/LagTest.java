package io.tenure.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import io.tenure.wire.Echo;
import io.tenure.wire.NodeInfo;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LagTest {
  private final ManualLoop loop = new ManualLoop();
  private final Lag lag = new Lag(context());
  private long mailboxMillis;

  @Test
  void theMailboxIsManySecondsBehind_thatIsWhatIsMeasured() {
    assertThat(sampledAfter(8000, 5000)).isEqualTo(5000);
  }

  @Test
  void echoesAreLost_theNextThatReturnsEndsTheWaitForThem() {
    assertThat(sampledAfter(1000, 1_000_000)).isEqualTo(950);
    assertThat(sampledAfter(100, 3)).isEqualTo(3);
  }

  private long sampledAfter(int millis, long mailboxMillis) {
    this.mailboxMillis = mailboxMillis;
    long sampleNanos = 0;
    for (int passed = 0; passed < millis; passed += 50) {
      sampleNanos = lag.sampleNanos();
      loop.runFor(50);
    }
    return NANOSECONDS.toMillis(sampleNanos);
  }

  private Context context() {
    return new Context(
        NodeInfo.getDefaultInstance(),
        Address.host("host"),
        loop,
        (_, echo) ->
            loop.after(MILLISECONDS.toNanos(mailboxMillis), () -> lag.returned((Echo) echo)),
        new SplittableRandom(1),
        () -> Layout.NONE,
        new SimpleMeterRegistry());
  }
}
