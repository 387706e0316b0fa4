package io.tenure.bench;

import static java.util.Comparator.comparingDouble;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.bench.FakeEdge.Flaw;
import io.tenure.bench.plot.Version;
import io.tenure.bench.report.Count;
import io.tenure.bench.report.Kind;
import io.tenure.bench.report.Report;
import io.tenure.bench.report.Tally;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class BenchCommandTest {
  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();
  @TempDir Path folder;

  @BeforeAll
  static void findTheWorkloads() {
    System.setProperty("tenure.root", "..");
  }

  @Test
  void rightAnswers_areScoredInEveryKind() {
    assertThat(run(Flaw.NONE, "--set=share.new=0.1")).as("%s", out).isZero();

    Tally tally = report().tally();
    assertThat(Kind.values()).allMatch(kind -> tally.absolute(kind).count() > 0);
    assertThat(tally.get(Count.REQUESTS)).isBetween(850L, 1150L);
    assertThat(out.toString()).contains("success: 100.0000 %");
  }

  @Test
  void messagesLargerThanARead_arriveWhole() {
    int status = run(Flaw.NONE, "--set=payload.median=5000", "--set=payload.p99=100000");

    assertThat(status).as("%s %s", out, err).isZero();
    assertThat(report().successPercent()).isEqualTo(100);
    assertThat(report().tally().get(Count.RETRIES)).isZero();
  }

  @Test
  void lostAnswersAndSockets_areRetriedUnderTheSameKey() {
    assertThat(run(Flaw.LOSES_ANSWERS)).as("%s", out).isZero();

    assertThat(report().tally().get(Count.RETRIES)).isPositive();
    assertThat(report().tally().get(Count.SOCKETS_LOST)).isPositive();
    assertThat(report().successPercent()).isEqualTo(100);
  }

  @Test
  void retriesAppliedTwice_stopTheRun() {
    assertThat(run(Flaw.FORGETS_KEYS)).isEqualTo(Main.WRONG_ANSWER);

    assertThat(err.toString()).contains("NO SCORE", "writes were sent");
  }

  @Test
  void staleReads_getNoScore() {
    assertThat(run(Flaw.READS_STALE)).isEqualTo(Main.WRONG_ANSWER);

    assertThat(out.toString()).contains("NO SCORE", "a read saw seq").doesNotContain("p99");
    assertThat(report().isScored()).isFalse();
  }

  @Test
  void eventsThatNeverCome_getNoScore() {
    assertThat(run(Flaw.STOPS_DELIVERING, "--set=timeout=3s")).isEqualTo(Main.WRONG_ANSWER);

    assertThat(out.toString()).contains("never came");
  }

  @Test
  void childProcesses_shareTheWorkloadAndReportAsOne() {
    assertThat(run(Flaw.NONE, "--processes=2")).as("%s%s", out, err).isZero();

    assertThat(report().generators()).extracting(Report.Generator::part).contains("1/2", "2/2");
    assertThat(report().tally().get(Count.REQUESTS)).isBetween(850L, 1150L);
  }

  @Test
  void seriesOfRates_isMeasuredAndDrawnAfterOneSetUp() throws IOException {
    assertThat(run(Flaw.NONE, "--rates=300,1500", "--processes=2", "--set=share.new=0.2"))
        .as("%s%s", out, err)
        .isZero();

    Path reports = folder.resolve("report");
    List<Report> runs =
        Version.read(reports).runs().stream().sorted(comparingDouble(Report::load)).toList();
    assertThat(runs).extracting(Report::load).containsExactly(300.0, 1500.0);
    assertThat(runs.getFirst().tally().get(Count.REQUESTS)).isBetween(220L, 380L);
    assertThat(runs.getLast().tally().get(Count.REQUESTS)).isBetween(1300L, 1700L);

    Path load = folder.resolve("load.svg");
    Path time = folder.resolve("time.svg");
    assertThat(Main.commandLine().execute("plot", "--load=" + load, "--time=" + time, "" + reports))
        .isZero();
    assertThat(load).content().contains(">report<", ">1.5k<", "<circle").doesNotContain("NaN");
    assertThat(time).content().contains("seconds since").doesNotContain("NaN");
  }

  @Test
  void seriesThatWouldWakeADormantObjectTwice_isRefused() {
    assertThat(run(Flaw.NONE, "--rates=100,200", "--set=share.dormant=0.1")).isEqualTo(Main.NO_RUN);

    assertThat(err.toString()).contains("would wake 30 dormant objects");
  }

  @Test
  void crowd_joinsARoomThatIsBeingWrittenToAndGetsItsEvents() {
    String[] crowd = {
      "--set=sockets=0",
      "--set=crowd.sockets=20",
      "--set=crowd.rate=300",
      "--set=crowd.period=1s",
      "--set=crowd.ramp=100ms",
      "--set=crowd.stay=900ms"
    };
    assertThat(run(Flaw.NONE, crowd)).as("%s", out).isZero();

    assertThat(report().tally().get(Count.CROWD_JOINS)).isPositive();
    assertThat(report().tally().absolute(Kind.DELIVERY).count()).isPositive();
    assertThat(report().tally().get(Count.SOCKETS_LOST)).isZero();
  }

  @Test
  void closedLoop_hasOneCallUnderWayForEachClient() {
    assertThat(run(Flaw.NONE, "--set=clients=3")).as("%s", out).isZero();

    Tally tally = report().tally();
    assertThat(tally.get(Count.REQUESTS)).isGreaterThan(3);
    assertThat(tally.get(Count.REQUESTS) - tally.get(Count.ANSWERED_IN_TIME)).isBetween(0L, 3L);
    assertThat(tally.lateness().count()).isEqualTo(tally.get(Count.REQUESTS));
  }

  @Test
  void unknownSetting_isNamedInTheError() {
    assertThat(run(Flaw.NONE, "--set=share.writes=1")).isEqualTo(Main.NO_RUN);

    assertThat(err.toString()).contains("there is no setting 'share.writes'");
  }

  @Test
  void settingIsGivenTwice_itIsRefused() {
    assertThat(run(Flaw.NONE, "--set=objects.named=70")).isEqualTo(Main.NO_RUN);

    assertThat(err.toString()).contains("objects.named may be given only once");
  }

  private int run(Flaw flaw, String... options) {
    try (FakeEdge edge = new FakeEdge(flaw)) {
      List<String> arguments = new ArrayList<>(List.of(options));
      arguments.addAll(List.of("smoke", "--rate=1000", "--warm-up=0", "--duration=1s"));
      arguments.addAll(List.of("--set=objects.active=60", "--set=objects.named=60"));
      arguments.addAll(List.of("--edge=a=" + edge.url(), "--edge=b=" + edge.url()));
      arguments.addAll(List.of("--seed=1", "--threads=2", "--json=" + folder.resolve("report")));
      return Main.commandLine()
          .setOut(new PrintWriter(out, true))
          .setErr(new PrintWriter(err, true))
          .execute(arguments.toArray(String[]::new));
    }
  }

  private Report report() {
    return Report.read(folder.resolve("report"));
  }
}
