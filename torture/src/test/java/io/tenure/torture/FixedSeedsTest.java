package io.tenure.torture;

import static io.tenure.torture.fault.Fault.EMPTY_DISK;
import static io.tenure.torture.fault.Fault.FALSE_VOUCH;
import static io.tenure.torture.fault.Fault.ISOLATE_REGION;
import static io.tenure.torture.fault.Fault.LOSE_REGION;
import static io.tenure.torture.fault.Fault.POWER_LOSS;
import static io.tenure.torture.fault.Fault.ROLLBACK;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.torture.check.Verdict;
import io.tenure.torture.check.Violation;
import io.tenure.torture.cluster.Layout;
import io.tenure.torture.fault.Fault;
import io.tenure.torture.history.Promise;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The short set: real processes, few enough for two cores. Evidence is in target/torture. */
class FixedSeedsTest {
  @Test
  void partitionsAndLostDisks_breakNoPromise() throws IOException {
    Verdict verdict = run(1, ISOLATE_REGION, POWER_LOSS, ROLLBACK, EMPTY_DISK, LOSE_REGION);

    assertThat(verdict.examples()).isEmpty();
    assertThat(verdict.table().lines().filter(line -> line.contains("not put to the test")))
        .allMatch(line -> line.contains(Promise.OVERLOAD.title()));
  }

  @Test
  void rolledBackReplicaThatIsLetIn_isCaughtLosingWrites() throws IOException {
    assertThat(run(2, FALSE_VOUCH).violations())
        .extracting(Violation::promise)
        .contains(Promise.SAVED, Promise.LINEARIZABLE, Promise.FENCED);
  }

  private static Verdict run(long seed, Fault... faults) throws IOException {
    Path folder = Path.of("target/torture/seed-" + seed).toAbsolutePath();
    var run = new Run(seed, Layout.COMBINED, List.of(faults), 1);
    System.out.println(run.command());
    return run.execute(folder, System.out::println).verdict();
  }
}
