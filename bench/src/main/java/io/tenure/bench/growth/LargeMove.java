package io.tenure.bench.growth;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.Ticker;
import io.tenure.bench.report.Waits;
import io.tenure.bench.scenario.Errands;
import io.tenure.bench.scenario.Findings;
import io.tenure.bench.scenario.Scenario;
import io.tenure.bench.scenario.Site;
import io.tenure.bench.scenario.WrongAnswers;
import io.tenure.bench.workload.Settings;
import java.net.URI;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;

/** The move of one large {@code archive}, which {@code large-move.properties} explains. */
public final class LargeMove implements Scenario {
  private static final int BYTES_PER_FILLING_CALL = 256 << 10;
  private static final int FILLING_AT_ONCE = 12;
  private static final int CHECKS_AT_ONCE = 16;

  private final Ticker ticker = Ticker.systemTicker();
  private final Settings settings;
  private final Means means;
  private final WrongAnswers wrong = new WrongAnswers();
  private final Findings findings;
  private final Errands errands;
  private final String object;
  private final int rows;
  private final int rowBytes;

  /** How many rows have ever been added, and what each write has said of that. */
  private final AtomicLong added = new AtomicLong();

  private final Set<Long> answers = ConcurrentHashMap.newKeySet();

  public LargeMove(Settings settings, Means means) {
    this.settings = settings;
    this.means = means;
    this.findings = new Findings(settings, wrong);
    this.object = "archive/" + means.prefix();
    this.rows = settings.count("rows", 1);
    this.rowBytes = settings.count("row-bytes", 1);
    var keyDraws = new Random(means.seed());
    this.errands = new Errands(() -> Errands.timedKey(means.wallClock(), keyDraws));
  }

  @Override
  public String devOptions() {
    return "--app %s %s"
        .formatted(
            means.root().resolve("examples/mill/target/mill.jar"), settings.text("node-options"));
  }

  @Override
  public Findings play(Site site) {
    List<URI> edges = site.edges().getFirst();
    try (errands;
        var operator = new Operator(edges.getFirst())) {
      means.log().accept("seed %d; filling %d rows".formatted(means.seed(), rows));
      int each = Math.max(1, BYTES_PER_FILLING_CALL / rowBytes);
      Counters.forEach(Math.ceilDiv(rows, each), FILLING_AT_ONCE, _ -> append(edges, each));
      for (int region : List.of(site.regions() - 1, 0)) {
        long addedBefore = added.get();
        moveWhileWriting(edges, operator, site.geography().name(region));
        readBack(site.edges().get(region), addedBefore);
      }
    }
    return findings;
  }

  private void append(List<URI> edges, int count) {
    String arguments =
        "{\"added\":%d,\"bytes\":%d,\"seed\":%d,\"kept\":%d}"
            .formatted(count, rowBytes, means.seed(), rows);
    added.addAndGet(count);
    long answer = errands.write(edges, object + "/append", arguments).asLong();
    if (answer > added.get() || !answers.add(answer)) {
      wrong.add("a write counted %d rows, which is too many or was said before".formatted(answer));
    }
  }

  private void moveWhileWriting(List<URI> edges, Operator operator, String region) {
    means.log().accept("moving it to region " + region);
    var waits = new Waits(2);
    long gapNanos = 1_000_000_000 / settings.count("rate", 1);
    long startNanos = ticker.nanoTime();
    double seconds;
    try (ExecutorService writes = Executors.newVirtualThreadPerTaskExecutor();
        ScheduledExecutorService pacer = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          pacer.scheduleAtFixedRate(
              () -> writes.execute(() -> write(edges, waits)), 0, gapNanos, NANOSECONDS);
      boolean hasMoved = operator.move(object, region);
      seconds = hasMoved ? (ticker.nanoTime() - startNanos) / 1e9 : Double.POSITIVE_INFINITY;
    }
    findings.add(
        "to region " + region,
        "%.1f s, %.0f MiB/s; %d writes from the first region: %s",
        seconds,
        (double) rows * rowBytes / (1 << 20) / seconds,
        waits.count(),
        Findings.percentiles(waits));
  }

  private void write(List<URI> edges, Waits waits) {
    long startNanos = ticker.nanoTime();
    try {
      append(edges, settings.count("rows-per-write", 1));
      count(waits, ticker.nanoTime() - startNanos);
    } catch (IllegalStateException e) {
      wrong.add("a write failed for good: " + e.getMessage());
    }
  }

  private synchronized void count(Waits waits, long nanos) {
    waits.record(nanos);
  }

  private void readBack(List<URI> edges, long addedBefore) {
    long oldest = added.get() - rows;
    if (errands.read(edges, object + "/oldest").asLong() != oldest) {
      wrong.add("the oldest row is not row " + oldest);
    }
    checkSample(edges, oldest);
    checkSample(edges, Math.max(oldest, addedBefore));
  }

  private void checkSample(List<URI> edges, long firstRow) {
    long among = added.get() - firstRow;
    int checked = (int) Math.min(among, settings.count("checked", 1));
    Counters.forEach(checked, CHECKS_AT_ONCE, i -> check(edges, firstRow + i * among / checked));
  }

  private void check(List<URI> edges, long row) {
    String call = "/isIntact?number=%d&bytes=%d&seed=%d".formatted(row, rowBytes, means.seed());
    if (!errands.read(edges, object + call).asBoolean()) {
      wrong.add("row %d is missing or damaged".formatted(row));
    }
  }
}
