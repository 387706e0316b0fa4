package io.tenure.bench.drive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tenure.bench.report.Count;
import io.tenure.bench.report.Kind;
import io.tenure.bench.report.Tally;
import io.tenure.bench.workload.Geography;
import io.tenure.bench.workload.Request;
import io.tenure.bench.workload.Request.Target;
import io.tenure.bench.workload.Settings;
import io.tenure.bench.workload.Usage;
import io.tenure.bench.workload.Workload;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Object 0 lives in region a, and set-up saw it at epoch 7. The first two seconds warm up. */
class RecorderTest {
  private static final long MILLI = 1_000_000;

  private Recorder recorder;
  private Tally tally;
  private long nowNanos = 3100 * MILLI;

  @BeforeEach
  void start() throws IOException {
    List<URI> edges = List.of(URI.create("http://localhost:1"));
    Plan plan =
        Plan.of(
            Workload.of(Settings.load("smoke", Path.of("workloads"))),
            new Plan.Ground(
                Geography.of(List.of(), "30,80,150"),
                List.of(edges, edges, edges),
                List.of(0, 1, 2),
                List.of(),
                List.of(0, 0, 0)),
            new Books.Origin("test-", 1),
            Usage.NONE,
            1);
    plan.ledgers().noteEpoch(0, 7);
    recorder = new Recorder(plan, () -> nowNanos);
    recorder.startAt(0);
    tally = recorder.tally();
  }

  @Test
  void requestSentLate_isTimedFromWhenItWasDue() {
    Call call = write(Target.ACTIVE, 3000);
    recorder.sending(call);
    nowNanos += 30 * MILLI;
    recorder.answered(call, 7);

    assertThat(tally.lateness().percentileMillis(100)).isCloseTo(100, withinPercentage(1));
    assertThat(tally.excess(Kind.WARM_WRITE).percentileMillis(100))
        .isCloseTo(100, withinPercentage(1));
  }

  @Test
  void requestThroughASite_hasThatDistanceInItsFloor() {
    Call call = write(Target.ACTIVE, 3000);
    call.siteMillis = 20;
    recorder.answered(call, 7);

    assertThat(tally.excess(Kind.WARM_WRITE).percentileMillis(100))
        .isCloseTo(100 - 30 - 20, withinPercentage(1));
  }

  @Test
  void requestDueInTheWarmUp_isLeftOut() {
    recorder.answered(write(Target.ACTIVE, 1999), 7);

    assertThat(tally.absolute(Kind.WARM_WRITE).count()).isZero();
  }

  @Test
  void activeObjectThatWasReloaded_isStillWarm() {
    recorder.answered(write(Target.ACTIVE, 3000), 8);

    assertThat(tally.absolute(Kind.WARM_WRITE).count()).isEqualTo(1);
    assertThat(tally.get(Count.EPOCH_CHANGES)).isEqualTo(1);
  }

  @Test
  void dormantObject_isColdOnlyIfItHadBeenReleased() {
    recorder.answered(write(Target.DORMANT, 3000), 7);
    assertThat(tally.absolute(Kind.COLD_WRITE).count()).isZero();
    assertThat(tally.get(Count.NOT_DORMANT)).isEqualTo(1);

    recorder.answered(write(Target.DORMANT, 3000), 8);
    assertThat(tally.absolute(Kind.COLD_WRITE).count()).isEqualTo(1);
  }

  private Call write(Target target, long dueMillis) {
    Request request = new Request(0, 0, target, true, 0, Request.OVER_HTTP);
    return new Call(request, null, recorder, dueMillis * MILLI, 0);
  }
}
