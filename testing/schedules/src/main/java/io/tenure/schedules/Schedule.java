package io.tenure.schedules;

import io.tenure.schedules.check.CatchUpCheck;
import io.tenure.schedules.check.ConvergenceCheck;
import io.tenure.schedules.check.LeakCheck;
import io.tenure.schedules.check.Observer;
import io.tenure.schedules.check.ProgressCheck;
import io.tenure.schedules.check.StabilityCheck;
import io.tenure.schedules.check.Workload;
import io.tenure.schedules.clients.TicketClients;
import io.tenure.schedules.cluster.Cluster;
import io.tenure.schedules.cluster.Topology;
import io.tenure.schedules.fault.FaultModel;
import io.tenure.schedules.fault.Nemesis;
import io.tenure.schedules.fault.Round;
import io.tenure.schedules.fault.Rules;
import io.tenure.schedules.jvm.Scheduler;
import io.tenure.schedules.trace.Trace;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/** One seed's run: a cluster forms, and then in each round suffers faults and must come to rest. */
record Schedule(long seed, Rules rules, Path dataFolder, Trace trace) {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  /** Time for a breach of safety to show what it costs the clients. */
  private static final Duration AFTERMATH = Duration.ofSeconds(3);

  void play() {
    var random = new SplittableRandom(seed);
    List<Round> rounds = rules.roundsOf(seed);
    Topology topology = tunedFor(rounds, Topology.draw(random.split()));
    trace.event("seed %d: %s", seed, topology);
    var cluster = new Cluster(topology, dataFolder, trace, random.split());
    var workload = new Workload(random.split());
    Observer observer = Observer.install(cluster, workload, trace);
    var model = new FaultModel(cluster, observer, rules.diskRule());
    var convergence = new ConvergenceCheck(cluster, observer);
    keepChecking(new ProgressCheck(cluster, observer)::check);
    keepChecking(new CatchUpCheck(cluster, observer)::check);
    keepChecking(new StabilityCheck(cluster, observer)::check);

    cluster.startFounders();
    boolean isAtRest = convergence.await();
    Optional<TicketClients> clients =
        rounds.contains(Round.TRANSFERS)
            ? Optional.of(new TicketClients(cluster, trace, random.split()))
            : Optional.empty();
    clients.ifPresent(TicketClients::start);
    clients.ifPresent(TicketClients::awaitEveryObject);
    for (int round = 1; round <= rounds.size() && isAtRest; round++) {
      new Nemesis(cluster, observer, workload, trace, random.split(), rules, model)
          .run(rounds.get(round - 1));
      trace.event("the faults of round %d are over", round);
      isAtRest = convergence.await();
    }
    if (isAtRest) {
      clients.ifPresent(TicketClients::awaitEveryObject);
      new LeakCheck(dataFolder, trace).check();
      clients.ifPresent(TicketClients::awaitEveryObjectByFreshRoutes);
    }
    if (trace.isSafetyBroken()) {
      Scheduler.sleep(AFTERMATH);
    }
  }

  private Topology tunedFor(List<Round> rounds, Topology drawn) {
    if (rounds.contains(Round.TRANSFERS)) {
      return drawn.withApplication(TicketClients.writeJar(dataFolder));
    }
    if (rounds.contains(Round.LARGE_CHECKPOINT)) {
      return drawn.withDefaultTuning("--checkpoint-bytes=" + (128 << 10));
    }
    return rounds.contains(Round.LONG_LOG) || rounds.contains(Round.SLOW_ELECTIONS)
        ? drawn.withDefaultTuning()
        : drawn;
  }

  private void keepChecking(Runnable check) {
    Scheduler.after(
        CHECK_INTERVAL.toNanos(),
        () -> {
          if (!trace.isSafetyBroken()) {
            check.run();
            keepChecking(check);
          }
        });
  }
}
