package io.tenure.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.bench.FakeEdge.Flaw;
import io.tenure.bench.plot.Plots;
import io.tenure.bench.plot.Version;
import io.tenure.bench.report.Aftermath;
import io.tenure.bench.report.Count;
import io.tenure.bench.report.Report;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What generators need on many machines: stored objects, a common start, and others' faults. */
@Timeout(60)
class SharingTest {
  private static final String SMALL =
      "smoke --threads=2 --warm-up=0 --set=objects.active=60 --set=objects.named=600 ";

  private final FakeEdge edge = new FakeEdge(Flaw.NONE);
  private final StringWriter out = new StringWriter();
  @TempDir Path folder;

  @BeforeAll
  static void findTheWorkloads() {
    System.setProperty("tenure.root", "..");
  }

  @AfterEach
  void stop() {
    edge.close();
  }

  @Test
  void storedObjects_serveOneRunAfterAnother() {
    assertThat(runSmall("--store=" + folder)).as("%s", out).isZero();

    for (int run = 0; run < 2; run++) {
      assertThat(runSmall("--stored=" + folder + " --set=share.dormant=0.1 --set=share.new=0.1"))
          .as("%s", out)
          .isZero();
    }
  }

  @Test
  void writesLostBetweenRuns_getNoScore() {
    runSmall("--store=" + folder);
    edge.loseEverything();

    assertThat(runSmall("--stored=" + folder)).isEqualTo(Main.WRONG_ANSWER);
  }

  @Test
  void storedObjectsOfAnotherMix_areRefused() {
    runSmall("--store=" + folder);

    assertThat(runSmall("--stored=" + folder + " --set=mix.chat=1")).isEqualTo(Main.NO_RUN);
  }

  @Test
  void lateGenerator_skipsWhatIsPastAndSaysSo() {
    assertThat(runSmall("--start-at=" + Instant.now().minusSeconds(1))).as("%s", out).isZero();

    assertThat(report().tally().get(Count.UNSENT)).isBetween(400L, 600L);
    assertThat(out.toString()).contains("their generator began late");
  }

  @Test
  void faultFromOutsideThatComesLate_isTimedFromWhenItStruck() throws IOException {
    Instant start = Instant.now().plusSeconds(3);
    edge.refuseCountersOverHttpWhile(between(start.plusSeconds(2), start.plusSeconds(4)));

    Aftermath aftermath = runWithFault("counter-host@1s", start, edge.url());

    assertThat(aftermath.delay().percentileMillis(100)).isBetween(300.0, 1000.0);
    assertThat(aftermath.recovery().count()).isEqualTo(30);
    assertThat(aftermath.recovery().percentileMillis(1)).isGreaterThan(1990);
    assertThat(aftermath.recovery().failed()).isZero();
  }

  @Test
  void regionThatIsCutOff_losesItsClientsUntilItReturns() throws IOException {
    Instant start = Instant.now().plusSeconds(3);
    String url = edge.listen(between(start.plusSeconds(1), start.plusSeconds(3)));

    runWithFault("b@1s..4s", start, url);

    assertThat(report().tally().get(Count.SOCKETS_LOST))
        .isEqualTo(2 * report().tally().get(Count.SOCKETS));
    assertThat(report().successPercent()).isEqualTo(100);
  }

  @ParameterizedTest
  @CsvSource({"nearest, false", "all, true"})
  void clientsOfALostRegion_goBeyondTheNearestOnlyIfToldTo(String refuge, boolean goesFar)
      throws IOException {
    Instant start = Instant.now().plusSeconds(3);
    var farIsCalled = new AtomicBoolean();
    String far =
        edge.listen(
            () -> {
              farIsCalled.compareAndSet(false, Instant.now().isAfter(start.plusSeconds(2)));
              return false;
            });
    // An edge's clients move together, so it takes two lost edges to be sure of both refuges.
    String lost = edge.listen(() -> Instant.now().isAfter(start.plusSeconds(1)));

    Files.writeString(
        folder.resolve("cluster.json"),
        """
        {"rtt": {"a-b": 1, "a-c": 2, "b-c": 3},
         "nodes": [{"id": "a-edge", "region": "a", "roles": ["edge"], "url": "%s"},
                   {"id": "b-edge-1", "region": "b", "roles": ["edge"], "url": "%s"},
                   {"id": "b-edge-2", "region": "b", "roles": ["edge"], "url": "%<s"},
                   {"id": "c-edge", "region": "c", "roles": ["edge"], "url": "%s"}]}
        """
            .formatted(edge.url(), lost, far));

    int exit =
        run(
            SMALL
                + "--cluster=%s --start-at=%s --set=kill.refuge=%s".formatted(folder, start, refuge)
                + " --region=b --duration=4s --rate=100 --set=faults=b@1s --set=kill.connections=100");

    assertThat(exit).as("%s", out).isZero();
    assertThat(farIsCalled.get()).isEqualTo(goesFar);
  }

  @Test
  void roomInTwoParts_isHeardAsOne() {
    String room =
        "room --warm-up=1s --duration=2s --set=join=100ms --set=sockets=20 --set=history=2"
            + " --edge=a=%s --edge=b=%1$s --start-at=%s"
                .formatted(edge.url(), Instant.now().plusSeconds(3));
    CompletableFuture<Integer> second =
        CompletableFuture.supplyAsync(
            () -> run(room + " --part=2/2 --json=" + folder.resolve("2")));

    assertThat(run(room + " --part=1/2 --json=" + folder.resolve("1"))).as("%s", out).isZero();
    assertThat(second.join()).as("%s", out).isZero();
    assertThat(run("merge %s/1 %1$s/2".formatted(folder))).as("%s", out).isZero();
    assertThat(out.toString()).contains("10 of 20", "20 of 20");
  }

  private Aftermath runWithFault(String fault, Instant start, String urlInB) throws IOException {
    Files.writeString(
        folder.resolve("cluster.json"),
        """
        {"nodes": [{"id": "a-edge", "region": "a", "roles": ["edge"], "url": "%s"},
                   {"id": "counter-host", "region": "a", "roles": ["host"], "url": "http://x"},
                   {"id": "b-edge", "region": "b", "roles": ["edge"], "url": "%s"}]}
        """
            .formatted(edge.url(), urlInB));
    boolean regional = fault.startsWith("b");
    String arguments =
        "--cluster=%s --set=faults=%s --start-at=%s --duration=6s --rate=100 --region=%s --set=share.socket=%s"
            .formatted(folder, fault, start, regional ? "b" : "a", regional ? 0.5 : 0);
    assertThat(
            run(
                SMALL
                    + arguments
                    + " --set=faults.return=1s --set=kill.connections=100 --json="
                    + folder.resolve("report")))
        .as("%s", out)
        .isZero();
    assertThat(Plots.overTime(List.of(new Version("run", List.of(report())))))
        .contains(">" + fault.split("[@+]", -1)[0] + " is lost")
        .doesNotContain("NaN");
    return report().tally().aftermath(fault);
  }

  private static BooleanSupplier between(Instant from, Instant to) {
    return () -> Instant.now().isAfter(from) && Instant.now().isBefore(to);
  }

  private int runSmall(String options) {
    return run(
        SMALL
            + options
            + " --duration=1s --edge=a=%s --json=%s/report".formatted(edge.url(), folder));
  }

  private int run(String arguments) {
    PrintWriter writer = new PrintWriter(out, true);
    return Main.commandLine().setOut(writer).setErr(writer).execute(arguments.split(" ", -1));
  }

  private Report report() {
    return Report.read(folder.resolve("report"));
  }
}
