package io.tenure.bench.growth;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.netty.util.concurrent.Ticker;
import io.tenure.bench.scenario.Errands;
import io.tenure.bench.scenario.Findings;
import io.tenure.bench.scenario.Scenario;
import io.tenure.bench.scenario.Site;
import io.tenure.bench.scenario.WrongAnswers;
import io.tenure.bench.workload.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Growing and shrinking, which {@code growth.properties} explains. */
public final class Growth implements Scenario {
  private static final Duration POLL = Duration.ofMillis(500);
  private static final Duration PAUSE_OF_A_BUSY_CALLER = Duration.ofMillis(50);

  /** With so many, chance puts one of twelve stores about 5% from the mean. */
  private static final int LOCATED_OBJECTS = 3000;

  private static final int CHECKS_AT_ONCE = 500;

  private final Ticker ticker = Ticker.systemTicker();
  private final Settings settings;
  private final Means means;
  private final WrongAnswers wrong = new WrongAnswers();
  private final Findings findings;
  private final SplittableRandom random;
  private final int objects;
  private String lastProgress = "";

  public Growth(Settings settings, Means means) {
    this.settings = settings;
    this.means = means;
    this.findings = new Findings(settings, wrong);
    this.random = new SplittableRandom(means.seed());
    this.objects = settings.count("objects", settings.count("active", 1));
  }

  @Override
  public String devOptions() {
    return settings.text("node-options");
  }

  @Override
  public Findings play(Site site) throws IOException, InterruptedException {
    try (var newcomers = new Newcomers(site);
        var counters = new Counters(site, objects, settings.count("name-bytes", 0), means, wrong);
        var operator = new Operator(site.edge(0, 0))) {
      fill(counters);
      try (var load = new Load(counters, site.geography(), wrong)) {
        load.start(settings, random.split());
        rest("warm-up", load);
        rest("small", load);
        grow(site, newcomers, operator);
        report("growing", load);
        rest("large", load);
        locateSample(counters, operator);
        shrink(site, newcomers, operator);
        report("shrinking", load);
      }
      callFromAfar(site, counters, operator);
      readBack(counters);
    }
    return findings;
  }

  private void fill(Counters counters) {
    means.log().accept("seed %d; filling %d objects".formatted(means.seed(), objects));
    long startNanos = ticker.nanoTime();
    Counters.forEach(objects, settings.count("fill-at-once", 1), counters::add);
    findings.add("filled", "%d objects in %.0f s", objects, secondsSince(startNanos));
  }

  private void rest(String phase, Load load) throws InterruptedException {
    Thread.sleep(settings.duration("rest"));
    report(phase, load);
  }

  private void report(String phase, Load load) {
    Load.Phase waits = load.endPhase();
    String active = Findings.percentiles(waits.active());
    means.log().accept(phase + ": " + active);
    findings.add(
        phase,
        "%d calls, above the floor: %s; dormant: %s",
        waits.active().count(),
        active,
        Findings.percentiles(waits.dormant()));
  }

  private void grow(Site site, Newcomers newcomers, Operator operator)
      throws IOException, InterruptedException {
    List<String> founders = operator.spread().orElseThrow().stores();
    for (int i = 0; i < settings.count("added-per-region", 1) * site.regions(); i++) {
      newcomers.startCopyOf(founders.get(i % founders.size()));
    }
    int stores = founders.size() + newcomers.ids().size();
    double joined = await(operator, it -> it.stores().size() == stores);
    double level = joined + await(operator, Spread::isLevel);
    findings.add(
        "level",
        "%.0f s after the new nodes were started; all had joined after %.0f s",
        level,
        joined);
  }

  /** The status has only the coordinator's estimates, so this asks where objects really are. */
  private void locateSample(Counters counters, Operator operator) {
    List<String> sample =
        random.ints(LOCATED_OBJECTS, 0, objects).mapToObj(counters::nameOf).toList();
    Map<String, Long> byShard =
        Errands.forEach(sample, operator::placeOf).stream()
            .flatMap(Optional::stream)
            .collect(groupingBy(place -> place.path("shard").asString(), counting()));
    Spread spread = operator.spread().orElseThrow();
    findings.add(
        "spread",
        "%s, and %.0f%% in a sample of %d objects",
        spread,
        100
            * spread.farthestFromMean(
                it -> byShard.getOrDefault(it.path("id").asString(), 0L).doubleValue()),
        byShard.values().stream().mapToLong(it -> it).sum());
  }

  private void shrink(Site site, Newcomers newcomers, Operator operator)
      throws InterruptedException {
    double seconds =
        await(POLL, () -> newcomers.ids().stream().allMatch(operator::drain))
            + await(operator, it -> it.shards().size() == site.regions());
    findings.add(
        "shards left",
        "%d, %.0f s after the drains",
        operator.spread().orElseThrow().shards().size(),
        seconds);
  }

  private void callFromAfar(Site site, Counters counters, Operator operator)
      throws InterruptedException {
    int region = site.regions() - 1;
    String wanted = site.geography().name(region);
    double seconds =
        await(
            PAUSE_OF_A_BUSY_CALLER,
            () -> {
              counters.addFrom(region, 0);
              return operator
                  .placeOf(counters.nameOf(0))
                  .filter(place -> place.path("home").asString().equals(wanted))
                  .isPresent();
            });
    findings.add("home follows", "%.0f s after its caller moved to region %s", seconds, wanted);
  }

  private void readBack(Counters counters) {
    int active = settings.count("active", 1);
    int checked = Math.min(objects, settings.count("checked", 1));
    Counters.forEach(active, CHECKS_AT_ONCE, counters::read);
    Counters.forEach(
        checked, CHECKS_AT_ONCE, i -> counters.read((int) ((long) i * objects / checked)));
    findings.add("read back", "the %d active objects, and %d of all", active, checked);
  }

  private double await(Operator operator, Predicate<Spread> isReached) throws InterruptedException {
    return await(POLL, () -> operator.spread().map(this::logged).filter(isReached).isPresent());
  }

  private Spread logged(Spread spread) {
    if (!spread.toString().equals(lastProgress)) {
      lastProgress = spread.toString();
      means.log().accept(lastProgress);
    }
    return spread;
  }

  /** Returns the seconds that it took, which are infinite if the patience ran out. */
  private double await(Duration pause, BooleanSupplier isReached) throws InterruptedException {
    long startNanos = ticker.nanoTime();
    while (!isReached.getAsBoolean()) {
      if (ticker.nanoTime() - startNanos > settings.duration("patience").toNanos()) {
        return Double.POSITIVE_INFINITY;
      }
      Thread.sleep(pause);
    }
    return secondsSince(startNanos);
  }

  private double secondsSince(long startNanos) {
    return (ticker.nanoTime() - startNanos) / 1e9;
  }
}
