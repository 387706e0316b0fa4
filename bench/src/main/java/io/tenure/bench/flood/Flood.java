package io.tenure.bench.flood;

import io.tenure.bench.check.WrongAnswer;
import io.tenure.bench.drive.CpuMeter;
import io.tenure.bench.flood.Cast.Role;
import io.tenure.bench.scenario.Errands;
import io.tenure.bench.scenario.Errands.Lease;
import io.tenure.bench.scenario.Findings;
import io.tenure.bench.scenario.Scenario;
import io.tenure.bench.scenario.Site;
import io.tenure.bench.scenario.WrongAnswers;
import io.tenure.bench.workload.Settings;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The script of a flood: find the capacity; then calm, overload, and calm again; then audit. */
public final class Flood implements Scenario {
  /** Or the next step would be refused for the excess of the last. */
  private static final Duration RECOVERY = Duration.ofSeconds(2);

  private final FloodSettings settings;
  private final Means means;
  private final WrongAnswers wrong = new WrongAnswers();
  private final Findings findings;
  private final List<Target> targets = new ArrayList<>();
  private Site site;

  public Flood(Settings settings, Means means) {
    this.settings = FloodSettings.of(settings);
    this.means = means;
    this.findings = new Findings(settings, wrong);
  }

  @Override
  public String devOptions() {
    return settings.workMicros() == 0
        ? ""
        : "--app %s --app %s"
            .formatted(
                means.root().resolve("examples/mill/target/mill.jar"),
                means.root().resolve("examples/quillroom/target/quillroom.jar"));
  }

  @Override
  public Findings play(Site site) throws InterruptedException {
    this.site = site;
    try (Errands errands = new Errands();
        Cast cast = new Cast(settings, site, means, wrong)) {
      setUp(errands, cast);
      double capacity = settings.capacity() > 0 ? settings.capacity() : findCapacity(cast);
      List<Lease> before = leases(errands);
      flood(cast, capacity);
      List<Lease> after = leases(errands);
      long moved =
          IntStream.range(0, targets.size())
              .filter(index -> before.get(index).epoch() != after.get(index).epoch())
              .count();
      findings.add("epochs", "%d of %d objects changed theirs", moved, targets.size());
      audit(errands);
    }
    return findings;
  }

  private void setUp(Errands errands, Cast cast) throws InterruptedException {
    for (int index = 0; index < settings.objects(); index++) {
      targets.add(
          new Target(means.prefix() + index, index % site.regions(), settings.workMicros()));
    }
    for (int index = 0; index < settings.bystanders(); index++) {
      int home = index % 2 == 0 ? 0 : index / 2 % Math.max(1, site.regions() - 1) + 1;
      targets.add(new Target(means.prefix() + "bystander-" + index, home % site.regions(), 0));
    }
    means.log().accept("seed %d; creating %d objects".formatted(means.seed(), targets.size()));
    Errands.forEach(targets, target -> create(errands, target));

    List<Lease> leases = leases(errands);
    Set<String> floodedHosts =
        leases.stream().limit(settings.objects()).map(Lease::owner).collect(Collectors.toSet());
    List<Target> neighbours = new ArrayList<>();
    List<Target> strangers = new ArrayList<>();
    for (int index = settings.objects(); index < targets.size(); index++) {
      boolean near = floodedHosts.contains(leases.get(index).owner());
      (near ? neighbours : strangers).add(targets.get(index));
    }
    cast.addHogs(List.copyOf(targets.subList(0, settings.objects())));
    cast.addLightClients(targets.getFirst());
    cast.addBystanders(Role.NEIGHBOURS, neighbours);
    cast.addBystanders(Role.STRANGERS, strangers);
    cast.connect();
  }

  private Target create(Errands errands, Target target) {
    target.acknowledged(
        errands.write(edgesOf(target), target.path + "/add", target.arguments).asInt(), 0);
    return target;
  }

  private double findCapacity(Cast cast) throws InterruptedException {
    Ramp ramp = new Ramp(settings.firstRate());
    for (int second = 0;
        second < settings.rampSeconds() || ramp.isClimbing();
        second += Ramp.STEP_SECONDS) {
      double rate = ramp.rate();
      cast.begin(Ramp.STEP_SECONDS, _ -> rate);
      Score hogs = cast.finish().get(Role.HOGS);
      // The first second lacks the answers that are still on their way.
      double acknowledged = hogs.between(1, Ramp.STEP_SECONDS).good / (Ramp.STEP_SECONDS - 1.0);
      Score.Span step = hogs.from(0);
      means
          .log()
          .accept(
              "ramp: %.0f/s offered, %.0f/s acknowledged, %d shed, p99 %.0f ms above the floor"
                  .formatted(
                      rate, acknowledged, step.shed(), step.aboveFloor.percentileMillis(99)));
      if (step.shed() == 0) {
        ramp.shedNothing(acknowledged);
      } else {
        ramp.shed();
        Thread.sleep(RECOVERY);
      }
    }
    return ramp.capacity();
  }

  private void flood(Cast cast, double capacity) throws InterruptedException {
    long startNanos =
        cast.begin(
            settings.totalSeconds(),
            second ->
                second >= settings.calmSeconds() && second < settings.floodEndSecond()
                    ? capacity * settings.overload()
                    : capacity * settings.calm());
    await(cast, "calm", startNanos, settings.calmSeconds());
    CpuMeter servers = new CpuMeter(site.pids(), cast::nowNanos);
    CpuMeter self = new CpuMeter(Map.of("", ProcessHandle.current().pid()), cast::nowNanos);
    await(cast, "flooding", startNanos, settings.floodEndSecond());
    double serverCores = servers.total();
    double ownCores = self.total();
    await(cast, "calm again", startNanos, settings.totalSeconds());
    new FloodReport(settings, capacity, cast.finish()).addTo(findings);
    findings.add("cores", "servers %.1f, generator %.1f", serverCores, ownCores);
  }

  private void await(Cast cast, String phase, long startNanos, int untilSecond)
      throws InterruptedException {
    means.log().accept("%s until second %d".formatted(phase, untilSecond));
    Thread.sleep(Duration.ofSeconds(untilSecond).minusNanos(cast.nowNanos() - startNanos));
  }

  private void audit(Errands errands) {
    List<Long> totals =
        Errands.forEach(targets, each -> errands.read(edgesOf(each), each.path + "/get").asLong());
    for (int index = 0; index < targets.size(); index++) {
      try {
        targets.get(index).audit(totals.get(index));
      } catch (WrongAnswer e) {
        wrong.add(e.getMessage());
      }
    }
    findings.add(
        "audit",
        "every total held against its acknowledgements; %d writes were left in doubt",
        targets.stream().mapToLong(Target::inDoubt).sum());
  }

  private List<Lease> leases(Errands errands) {
    return Errands.forEach(targets, target -> errands.lease(edgesOf(target), target.path));
  }

  private List<URI> edgesOf(Target target) {
    return site.edges().get(target.home);
  }
}
