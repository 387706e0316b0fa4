package io.tenure.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportTest {
  private static final long MILLI = 1_000_000;

  @Test
  void failures_areInfiniteWaits() {
    Report report = report("1/1", 99, 40);
    report.tally().failed(Kind.WARM_WRITE);
    Waits excess = report.tally().excess(Kind.WARM_WRITE);
    assertThat(excess.percentileMillis(99)).isCloseTo(10, withinPercentage(1));
    assertThat(excess.percentileMillis(100)).isInfinite();

    report.tally().failed(Kind.WARM_WRITE);
    assertThat(Table.of(report)).endsWith("warm write p99 above the floor: inf ms\n");
  }

  @Test
  void partsReadFromFiles_mergeTheirHistogramsAndCountServersOnce(@TempDir Path folder) {
    Report slow = report("2/2", 20, 500);
    slow.tally().failed(Kind.WARM_WRITE);
    report("1/2", 980, 40).write(folder.resolve("1"));
    slow.write(folder.resolve("2"));

    Report merged =
        Report.merge(List.of(Report.read(folder.resolve("1")), Report.read(folder.resolve("2"))));

    Waits waits = merged.tally().absolute(Kind.WARM_WRITE);
    assertThat(waits.percentileMillis(50)).isCloseTo(40, withinPercentage(1));
    assertThat(waits.percentileMillis(99)).isCloseTo(500, withinPercentage(1));
    assertThat(waits.failed()).isEqualTo(1);
    assertThat(merged.figures()).containsEntry(Figure.TENANCIES_LOST, 2L);
    assertThat(merged.achievedRate()).isEqualTo(100);
    assertThat(merged.serverMicrosPerRequest()).isEqualTo(20_000);
  }

  @Test
  void worstTenSeconds_areAnyTenInARowAfterTheWarmUp() {
    Report brief = report("1/1", 1, 40);
    Report.Subject minute = new Report.Subject("test", brief.subject().settings(), "", 60);
    Report report = new Report(minute, brief.generators(), brief.tally(), brief.figures());
    // Neither of the seconds 18 and 27 has enough slow writes to move a window's p99 by itself.
    Map<Integer, Integer> slowWrites = Map.of(4, 100, 18, 6, 27, 6);
    for (int second = 0; second < 65; second++) {
      for (int write = 0; write < 100; write++) {
        long millis = write < slowWrites.getOrDefault(second, 0) ? 200 : 10;
        report.tally().timeline().warmWritesAt(second * MILLI * 1000).record(millis * MILLI);
      }
    }

    assertThat(report.worstTenSeconds().firstSecond()).isEqualTo(18);
    assertThat(report.worstTenSeconds().p99Millis()).isCloseTo(200, withinPercentage(1));
    assertThat(Table.of(report)).contains("worst ten seconds' p99: 200.");
  }

  @Test
  void recovery_isShownInFullAndLessTheQueueForConnections(@TempDir Path folder) {
    Report first = report("1/2", 1, 40);
    Report second = report("2/2", 1, 40);
    first.tally().aftermath("c").recovered(1500 * MILLI, 1000 * MILLI, 0);
    second.tally().aftermath("c").recovered(2000 * MILLI, 1700 * MILLI, 1200 * MILLI);
    for (Report each : List.of(first, second)) {
      each.tally().failures().add(new Failures.Reason("a write, unanswered", 2, "counter/1"));
    }
    first.write(folder.resolve("1"));
    second.write(folder.resolve("2"));

    assertThat(Table.of(Report.readAll(List.of(folder.resolve("1"), folder.resolve("2")))))
        .contains("2 active objects: half back after 1.50 s, 99% after 2.00, the last after 2.00")
        .contains("1 of the writes", "p50 1.20 s, at most 1.20; they then took 0.50 s")
        .contains("at best: half back after 0.80 s, 99% after 1.50, the last after 1.50")
        .contains("4 times a write, unanswered");
  }

  @Test
  void onePartWithAWrongAnswer_leavesTheWholeWithoutAScore() {
    Report wrong = report("2/2", 1, 40);
    wrong.tally().wrong("a stale read");

    assertThat(Report.merge(List.of(report("1/2", 1, 40), wrong)).isScored()).isFalse();
  }

  @Test
  void samePartTwice_isRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Report.merge(List.of(report("1/2", 1, 40), report("1/2", 1, 40))));
  }

  private static Report report(String part, int writes, int waitMillis) {
    Tally tally = new Tally();
    for (int i = 0; i < writes; i++) {
      tally.waited(Kind.WARM_WRITE, waitMillis * MILLI, 30 * MILLI);
      tally.timeline().answered(0, waitMillis * MILLI);
    }
    tally.add(Count.ANSWERED_IN_TIME, writes);
    return new Report(
        new Report.Subject(
            "test",
            Map.of("rate", "100", "clients", "0", "kill", "", "warm-up", "5s"),
            "30,80,150",
            10),
        List.of(new Report.Generator(part, 1, "test-", 0, 0.5, Map.of("a", 2.0))),
        tally,
        Map.of(Figure.TENANCIES_LOST, 2L));
  }
}
