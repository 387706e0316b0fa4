package io.tenure.torture;

import static io.tenure.torture.fault.Fault.BIG_ROOM;
import static io.tenure.torture.fault.Fault.EMPTY_DISK;
import static io.tenure.torture.fault.Fault.FLOOD;
import static io.tenure.torture.fault.Fault.HOT_FLOOD;
import static io.tenure.torture.fault.Fault.ISOLATE_REGION;
import static io.tenure.torture.fault.Fault.LOSE_REGION;
import static io.tenure.torture.fault.Fault.PARTIAL;
import static io.tenure.torture.fault.Fault.POWER_LOSS;
import static io.tenure.torture.fault.Fault.ROLLBACK;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.torture.check.Verdict;
import io.tenure.torture.cluster.Layout;
import io.tenure.torture.cluster.Quillroom;
import io.tenure.torture.history.Answer;
import io.tenure.torture.history.Entry;
import io.tenure.torture.history.Entry.Call;
import io.tenure.torture.history.Entry.Frame;
import io.tenure.torture.history.Entry.Watch;
import io.tenure.torture.history.History;
import io.tenure.torture.history.Promise;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The short set: real processes, few enough for two cores. Evidence is in target/torture. */
class FixedSeedsTest {
  @Test
  void partitionsAndLostDisks_breakNoPromise() throws IOException {
    var evidence = new Evidence(Path.of("target/torture/seed-1").toAbsolutePath());
    var faults = List.of(ISOLATE_REGION, POWER_LOSS, ROLLBACK, EMPTY_DISK, LOSE_REGION);
    var run = new Run(1, Layout.COMBINED, 1, faults, 1, null);
    System.out.println(run.command());

    Verdict verdict = run.execute(evidence.folder(), System.out::println).verdict();

    // How soon three cold JVMs serve depends on the cores that other tests leave them. So only
    // `./tenure torture` fails on that wait, and here it is printed.
    System.out.println("The longest waits, in microseconds: " + verdict.longestWaitMicros());
    assertThat(verdict.violations())
        .as(verdict::examples)
        .allMatch(found -> found.evidence().stream().anyMatch(FixedSeedsTest::timesARestart));
    assertThat(verdict.longestWaitMicros())
        .containsKeys(POWER_LOSS + Watch.ONCE_LET_IN, ROLLBACK + Watch.ONCE_LET_IN);
    assertThat(verdict.table().lines().filter(line -> line.contains("not put to the test")))
        .allMatch(line -> line.contains(Promise.OVERLOAD.title()));
    History history = History.read(evidence.history());
    assertThat(history.all(Frame.class)).extracting(Frame::kind).contains(Frame.Kind.RESET);
    assertThat(history.all(Call.class))
        .extracting(call -> call.answer().code())
        .contains(Answer.KEY_REUSED);
    assertThat(history.all(Call.class))
        .as("calls of objects with generated names")
        .anyMatch(
            call -> call.answer().succeeded() && call.request().object().name().contains("~"));
  }

  private static boolean timesARestart(Entry entry) {
    return entry instanceof Watch watch && watch.fault().endsWith(Watch.ONCE_LET_IN);
  }

  @Test
  void twoRegionsLoseEachOther_everyEdgeIsServedInTime() throws IOException {
    Path folder = Path.of("target/torture/seed-5").toAbsolutePath();
    var run =
        new Run(
            5, Layout.COMBINED, 1, List.of(PARTIAL), 1, null, /* isSecure= */ true, Quillroom.JAVA);
    System.out.println(run.command());

    Verdict verdict = run.execute(folder, System.out::println).verdict();

    assertThat(verdict.examples()).isEmpty();
  }

  @Test
  void floodsAndBigRoom_breakNoPromise() throws IOException {
    Path folder = Path.of("target/torture/seed-3").toAbsolutePath();
    var run = new Run(3, Layout.COMBINED, 1, List.of(HOT_FLOOD, FLOOD, BIG_ROOM), 1, null);
    System.out.println(run.command());

    Verdict verdict = run.execute(folder, System.out::println).verdict();

    assertThat(verdict.examples()).isEmpty();
    assertThat(verdict.table()).containsPattern("Overload +held");
  }
}
