package io.tenure.bench.soak;

import io.netty.util.concurrent.Ticker;
import io.tenure.bench.report.Waits;
import io.tenure.bench.scenario.Errands;
import io.tenure.bench.scenario.Findings;
import io.tenure.bench.scenario.Scenario;
import io.tenure.bench.scenario.Site;
import io.tenure.bench.scenario.WrongAnswers;
import io.tenure.bench.workload.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;

/** The soak, which {@code soak.properties} explains. It reports a line for each period. */
public final class Soak implements Scenario {
  private final Ticker ticker = Ticker.systemTicker();
  private final Settings settings;
  private final Means means;
  private final WrongAnswers wrong = new WrongAnswers();
  private final Findings findings;
  private Waits writes = new Waits(2);
  private Waits reads = new Waits(2);

  public Soak(Settings settings, Means means) {
    this.settings = settings;
    this.means = means;
    this.findings = new Findings(settings, wrong);
  }

  @Override
  public String devOptions() {
    return "--app %s %s"
        .formatted(
            means.root().resolve("examples/mill/target/mill.jar"), settings.text("node-options"));
  }

  @Override
  public Findings play(Site site) throws IOException, InterruptedException {
    var random = new SplittableRandom(means.seed());
    var keyDraws = new Random(random.nextLong());
    var shape = new ArchiveClient.Shape(settings.count("rows", 1), settings.count("row-bytes", 1));
    try (Errands errands = new Errands(() -> Errands.timedKey(means.wallClock(), keyDraws));
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<ArchiveClient> clients = new ArrayList<>();
      for (int i = 0; i < settings.count("objects", 1); i++) {
        var edges = site.edges().get(i % site.regions());
        clients.add(
            new ArchiveClient(errands, edges, means.prefix() + i, shape, random.split(), wrong));
      }
      means.log().accept("seed %d; filling %d objects".formatted(means.seed(), clients.size()));
      var _ = Errands.forEach(clients, ArchiveClient::fill);

      long startNanos = ticker.nanoTime();
      List<Future<?>> running = new ArrayList<>();
      for (ArchiveClient client : clients) {
        RandomGenerator own = random.split();
        running.add(threads.submit(() -> drive(client, own, startNanos)));
      }
      watch(site, startNanos);
      for (Future<?> client : running) {
        client.get();
      }
    } catch (ExecutionException e) {
      wrong.add("a call failed for good: " + e.getCause().getMessage());
    }
    return findings;
  }

  /** A wait counts from when its call was due. The refill after a deletion is not timed. */
  private Void drive(ArchiveClient client, RandomGenerator random, long startNanos)
      throws InterruptedException {
    double meanGapNanos = 1e9 * settings.count("objects", 1) / settings.count("rate", 1);
    long durationNanos = settings.duration("duration").toNanos();
    double deletions = settings.share("share.deletion");
    double readShare = settings.share("share.read");
    int rows = settings.count("rows-per-write", 1);
    long dueNanos = 0;
    while ((dueNanos += (long) (random.nextExponential() * meanGapNanos)) < durationNanos) {
      Thread.sleep(Duration.ofNanos(startNanos + dueNanos - ticker.nanoTime()));
      double draw = random.nextDouble();
      if (draw < deletions) {
        client.erase();
        var _ = client.fill();
        dueNanos = ticker.nanoTime() - startNanos;
        continue;
      }
      boolean isRead = draw < deletions + readShare;
      if (isRead) {
        client.read();
      } else {
        client.append(rows);
      }
      count(isRead, ticker.nanoTime() - startNanos - dueNanos);
    }
    return null;
  }

  private synchronized void count(boolean isRead, long waitedNanos) {
    (isRead ? reads : writes).record(waitedNanos);
  }

  private void watch(Site site, long startNanos) throws IOException, InterruptedException {
    Duration period = settings.duration("report-every");
    for (long i = 1; i <= settings.duration("duration").dividedBy(period); i++) {
      Thread.sleep(Duration.ofNanos(startNanos + i * period.toNanos() - ticker.nanoTime()));
      report(i * period.toSeconds(), NodeSizes.of(site));
    }
  }

  private synchronized void report(long seconds, NodeSizes sizes) {
    String label = "to %d s".formatted(seconds);
    String line =
        String.format(
            Locale.ROOT,
            "%d calls; p99 of writes %.0f, of reads %.0f ms; disk %d, memory %d MiB",
            writes.count() + reads.count(),
            writes.percentileMillis(99),
            reads.percentileMillis(99),
            sizes.diskBytes() >> 20,
            sizes.residentBytes() >> 20);
    findings.add(label, "%s", line);
    means.log().accept(label + ": " + line);
    writes = new Waits(2);
    reads = new Waits(2);
  }
}
