package io.tenure.host.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.host.StubbedHost;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Call;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class InheritanceTest {
  private static final int ORPHANS = 50;

  private final ManualLoop loop = new ManualLoop();
  private final StubbedHost host =
      new StubbedHost(
          loop,
          (_, code, finished, _) -> loop.execute(() -> finished.accept(code.get())),
          IdleRelease.after(Duration.ofHours(1)),
          1 << 30,
          _ -> {});

  @Test
  void resultsOfEarlierBatchesOvertakeTheEarlyAnswers_theyAreStillBelieved() {
    host.earlyAnswerDelay = Duration.ofMillis(10);

    assertThat(orphansStartedEarly()).isEqualTo(ORPHANS);
  }

  @Test
  void earlyAnswersComeFromALeaderThatIsBehind_noneIsBelieved() {
    host.answersEarlyFromStaleState = true;

    assertThat(orphansStartedEarly()).isZero();
  }

  private double orphansStartedEarly() {
    loop.runFor(1000);
    host.inheritsEverything = true;
    for (int i = 0; i < ORPHANS; i++) {
      Call.Builder call = Call.newBuilder().setShard(StubbedHost.SHARD).setChosen(true);
      host.take(call.setObject("counter/" + i).setMethod("get").build());
      loop.runFor(4);
    }
    loop.runFor(1000);
    return host.meters.counter("tenure.host.claims.inherited").count();
  }
}
