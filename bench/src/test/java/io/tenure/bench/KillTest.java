package io.tenure.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.bench.FakeEdge.Flaw;
import io.tenure.bench.report.Aftermath;
import io.tenure.bench.report.Count;
import io.tenure.bench.report.Failures;
import io.tenure.bench.report.Figure;
import io.tenure.bench.report.Report;
import io.tenure.bench.report.Waits;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A sleeping process stands for the node that is killed. Half of the 60 objects are counters. */
@Timeout(60)
class KillTest {
  private static final String NOWHERE = "http://localhost:1";

  private final FakeEdge edge = new FakeEdge(Flaw.NONE);
  private Process victim;
  private int spareConnections = 100;
  @TempDir Path folder;

  @BeforeEach
  void start() throws IOException {
    System.setProperty("tenure.root", "..");
    victim = new ProcessBuilder("sleep", "60").start();
  }

  @AfterEach
  void stop() {
    victim.destroyForcibly();
    edge.close();
  }

  @Test
  void killedHost_hasEachOfItsObjectsTimedUntilItsFirstWrite() throws IOException {
    failOverInASecond();

    // So slowly that most counters are written by their probes alone.
    Report report = run("counter-host", "host", NOWHERE, "--rate=20", "--set=share.socket=0");

    Waits recovery = report.tally().aftermath("counter-host").recovery();
    assertThat(recovery.count()).isEqualTo(30);
    assertThat(recovery.failed()).isZero();
    assertThat(recovery.percentileMillis(1)).isGreaterThan(1000);
    assertThat(report.tally().aftermath("counter-host").bystanders().count()).isPositive();
    assertThat(report.figures()).isEqualTo(Map.of(Figure.TENANCIES_LOST, 3L));
  }

  @Test
  void objectsThatNeverComeBack_makeTheRecoveryInfinite() throws IOException {
    edge.refuseCountersOverHttpWhile(() -> !victim.isAlive());

    Report report =
        run("counter-host", "host", NOWHERE, "--set=share.socket=0", "--set=timeout=3s");

    assertThat(report.tally().aftermath("counter-host").recovery().failed()).isEqualTo(30);
    assertThat(report.tally().aftermath("counter-host").bystanders().failed()).isZero();
    List<Failures.Reason> reasons = report.tally().failures().commonestFirst();
    assertThat(reasons.stream().mapToLong(Failures.Reason::count).sum())
        .isPositive()
        .isEqualTo(report.tally().get(Count.FAILED));
    assertThat(reasons.getFirst().reason())
        .startsWith("counter-host, a lost object: ")
        .endsWith("last setback: unavailable, OBJECT has no host in shard N");
  }

  @Test
  void writesThatWaitForAConnection_haveThatWaitToldApartAndStillCounted() throws IOException {
    // With one spare connection in each lane, all probes but the first stand in line.
    spareConnections = 1;
    failOverInASecond();

    Report report = run("counter-host", "host", NOWHERE, "--rate=20", "--set=share.socket=0");

    Aftermath aftermath = report.tally().aftermath("counter-host");
    assertThat(aftermath.queue().count()).isPositive().isEqualTo(aftermath.afterQueue().count());
    assertThat(aftermath.recovery().count()).isEqualTo(30);
    assertThat(aftermath.recovery().percentileMillis(1)).isGreaterThan(1000);
    assertThat(aftermath.recoveryLessQueue().count()).isEqualTo(30);
  }

  @Test
  void silentEdge_losesItsClientsToAnother() throws IOException {
    Report report =
        run("b-edge", "edge", edge.listen(() -> !victim.isAlive()), "--set=kill.notice=200ms");

    assertThat(report.tally().get(Count.SOCKETS_LOST)).isPositive();
    assertThat(report.successPercent()).isEqualTo(100);
    // No object was lost, so the score is the wait of the calls that were on their way.
    assertThat(report.tally().aftermath("b-edge").recovery().count()).isZero();
    assertThat(report.tally().aftermath("b-edge").requests().percentileMillis(100))
        .isGreaterThan(100);
  }

  private void failOverInASecond() {
    CompletableFuture<Void> failover =
        victim
            .onExit()
            .thenRunAsync(() -> {}, CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS));
    edge.refuseCountersOverHttpWhile(() -> !victim.isAlive() && !failover.isDone());
  }

  private Report run(String node, String role, String url, String... options) throws IOException {
    Files.writeString(
        folder.resolve("cluster.json"),
        """
        {"nodes": [{"id": "a-edge", "region": "a", "roles": ["edge"], "url": "%s"},
                   {"id": "%s", "region": "b", "roles": ["%s"], "url": "%s", "pid": %d}]}
        """
            .formatted(edge.url(), node, role, url, victim.pid()));
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.addAll(List.of("smoke", "--warm-up=0", "--duration=2s", "--seed=1", "--threads=2"));
    arguments.addAll(List.of("--set=objects.active=60", "--set=objects.named=60"));
    arguments.addAll(List.of("--set=kill=" + node, "--set=kill.at=1s", "--set=kill.silently=no"));
    arguments.addAll(List.of("--set=kill.connections=" + spareConnections, "--cluster=" + folder));
    arguments.add("--json=" + folder.resolve("report"));
    StringWriter said = new StringWriter();
    PrintWriter writer = new PrintWriter(said, true);
    int exitCode =
        Main.commandLine().setOut(writer).setErr(writer).execute(arguments.toArray(String[]::new));
    assertThat(exitCode).as("%s", said).isZero();
    return Report.read(folder.resolve("report"));
  }
}
