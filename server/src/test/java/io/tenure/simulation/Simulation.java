package io.tenure.simulation;

import io.micrometer.core.instrument.Counter;
import io.tenure.edge.Code;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One seed: load under faults, then calm and a demand for progress, and then the verdict. */
public final class Simulation {
  /** From this seed on, hosts have room for only a few objects until the storm is over. */
  static final long FIRST_SEED_SHORT_OF_MEMORY = 1_000_000_000;

  /** From this seed on they have plenty again, and edges race each other for new names. */
  static final long FIRST_SEED_WITH_RACES = 2_000_000_000;

  /** From this seed on there are races too, and each host is three behind a switchboard. */
  static final long FIRST_SEED_WITH_LOOPS = 3_000_000_000L;

  /** From this seed on, each edge is several that share no hints, and so guess a lot. */
  static final long FIRST_SEED_WITH_LANES = 4_000_000_000L;

  /** From this seed on, hosts are also stopped gracefully. */
  static final long FIRST_SEED_WITH_RESTARTS = 9_000_000_000L;

  /** From this seed on, the shards' hosts and their weights change too. */
  static final long FIRST_SEED_WITH_RESTAFFING = 10_000_000_000L;

  /** From this seed on, the objects lie in only two shares, so that hosts inherit them. */
  static final long FIRST_SEED_WITH_SHARES = 11_000_000_000L;

  /** From this seed until the next kind, the races for leases come in bursts, for all at once. */
  static final long FIRST_SEED_WITH_BURSTS = 11_500_000_000L;

  /** From this seed on, objects also move between the shards. Every other seed has no shares. */
  static final long FIRST_SEED_WITH_MOVES = 12_000_000_000L;

  /** Further seeds with moves, in which shards have to ask the directory for proofs of homes. */
  static final long FIRST_SEED_WITH_PROOFS = 13_000_000_000L;

  private static final int STORM_MILLIS = 20_000;
  private static final int LASTING_FAULTS_MILLIS = 7_000;
  private static final int RECOVERY_MILLIS = 10_000;

  /** The counts say how often each rare path ran. */
  record Summary(long fingerprint, Map<String, Double> counts) {}

  private final World world;
  private final Weather weather;
  private final SimCluster cluster;
  private final Clients clients;

  private final boolean isShortOfMemory;
  private final boolean hasRaces;
  private final boolean hasShares;
  private final boolean hasBursts;

  /** Null if no object moves. */
  private final Mover mover;

  private Simulation(long seed, boolean runsRaft) {
    hasRaces = seed >= FIRST_SEED_WITH_RACES;
    isShortOfMemory = seed >= FIRST_SEED_SHORT_OF_MEMORY && !hasRaces;
    world = new World(seed);
    world.runsRaft = runsRaft;
    weather = Weather.draw(world);
    cluster = new SimCluster(world, weather, seed >= FIRST_SEED_WITH_LOOPS ? 3 : 1);
    if (seed >= FIRST_SEED_WITH_LANES) {
      cluster.splitEdgesInto(5);
    }
    clients = new Clients(world, cluster, weather);
    mover =
        seed >= FIRST_SEED_WITH_MOVES
            ? new Mover(world, cluster, () -> List.copyOf(clients.objects))
            : null;
    hasShares = seed >= FIRST_SEED_WITH_SHARES && (mover == null || seed % 2 == 0);
    hasBursts = seed >= FIRST_SEED_WITH_BURSTS && mover == null;
    if (hasShares) {
      clients.useNamesOfTwoShares();
    }
    if (seed >= FIRST_SEED_WITH_RESTARTS) {
      new Restarts(world, cluster).scatterOver(STORM_MILLIS);
    }
    if (seed >= FIRST_SEED_WITH_RESTAFFING) {
      new Restaffing(world, cluster).scatterOver(STORM_MILLIS);
    }
  }

  /** Throws an AssertionError whose message starts with the promise that was broken. */
  public static Object run(long seed) {
    return run(seed, /* runsRaft= */ false);
  }

  /** The same, where each group's log may be kept by the real Raft. */
  static Summary run(long seed, boolean runsRaft) {
    return new Simulation(seed, runsRaft).playOrExplain();
  }

  /** The same without the checks of leases and fences, which end a run before its verdict. */
  public static final class JudgedByClients {
    private JudgedByClients() {}

    public static Object run(long seed) {
      var simulation = new Simulation(seed, /* runsRaft= */ false);
      simulation.cluster.checksLeases = false;
      return simulation.playOrExplain();
    }
  }

  private Summary playOrExplain() {
    try {
      return play();
    } catch (AssertionError | RuntimeException failure) {
      throw new AssertionError(
          "%s%nReplay with -Dseed=%d. %s%n%s"
              .formatted(failure.getMessage(), world.seed, weather, String.join("\n", world.diary)),
          failure);
    }
  }

  private Summary play() {
    var nemesis = new Nemesis(world, cluster);
    if (isShortOfMemory) {
      cluster.objectBytes = world.pick(List.of(1_000, 4_000, 25_000));
    }
    clients.start();
    if (hasRaces) {
      clients.raceForNewNames();
    }
    if (weather.hasLastingFaults()) {
      nemesis.leaveFaultsAfter(LASTING_FAULTS_MILLIS);
    }
    if (weather.clocksAreSound() && !weather.hasFlood() && !isShortOfMemory) {
      new RecoveryWatch(world, cluster, clients, nemesis::hasFaultsOutstanding).start();
    }
    if (hasBursts) {
      clients.raceForAllLeases();
    } else if (hasShares) {
      clients.raceForLeases();
    }
    if (mover != null) {
      mover.start();
    }
    nemesis.strikeEvery(weather.millisBetweenFaults());
    if (weather.hasFlood()) {
      world.after(world.nanosBetween(2000, 8000), () -> clients.flood(1200));
    }
    world.runFor(STORM_MILLIS);
    nemesis.mendAll();
    cluster.objectBytes = SimCluster.PLENTY_OF_BYTES;
    clients.stop();
    if (mover != null) {
      mover.stop();
    }
    demandProgress();
    if (mover != null) {
      mover.demandAllSettled();
    }
    clients.demandAnswers();
    for (String object : clients.objects) {
      new Verdict(
              finalTape(object),
              clients.attempts.stream().filter(attempt -> attempt.object.equals(object)).toList(),
              clients.sockets.stream().filter(socket -> socket.object.equals(object)).toList(),
              weather)
          .check(isShortOfMemory);
    }
    return new Summary(world.fingerprint(), counts());
  }

  private void demandProgress() {
    List<Attempt> writes = new ArrayList<>();
    for (String object : clients.objects) {
      cluster.edges.forEach(edge -> insist(object, edge, writes));
    }
    world.runFor(RECOVERY_MILLIS);
    for (Attempt write : writes) {
      if (!write.succeeded() && weather.clocksAreSound()) {
        throw new AssertionError("P5: not served within 10 s of the last fault's end: " + write);
      }
    }
    // Whatever is still on its way gets the time to land, so that the tape is final.
    world.runFor(weather.clocksAreSound() ? 2000 : 20_000);
  }

  /** While a flood's backlog drains a write may be refused, and is then made again. */
  private void insist(String object, SimNode edge, List<Attempt> writes) {
    Attempt write = clients.write(object, "", 0, false);
    writes.add(write);
    clients.call(write, edge);
    write.onAnswer =
        () -> {
          if (weather.hasFlood() && write.result.code() == Code.OVERLOADED) {
            world.after(
                world.nanosBetween(1000, 1001),
                () -> {
                  writes.remove(write);
                  insist(object, edge, writes);
                });
          }
        };
  }

  private List<Long> finalTape(String object) {
    Attempt read = clients.read(object);
    clients.call(read, cluster.edges.getFirst());
    for (int millis = 0; read.result == null && millis < 30_000; millis += 100) {
      world.runFor(100);
    }
    if (!read.succeeded()) {
      throw new AssertionError("P5: no answer to the last read: " + read);
    }
    return read.marksRead();
  }

  private Map<String, Double> counts() {
    Map<String, Double> counts = new TreeMap<>();
    cluster.meters.forEachMeter(
        meter -> {
          if (meter instanceof Counter counter) {
            String code = meter.getId().getTag("code");
            counts.put(code == null ? meter.getId().getName() : code, counter.count());
          }
        });
    counts.put(
        "claimed in vain",
        (double) clients.objects.stream().filter(cluster::wasClaimedInVain).count());
    counts.put("resets", clients.sockets.stream().mapToDouble(it -> it.skips.size()).sum());
    counts.put(
        "sockets ahead", (double) clients.sockets.stream().filter(SimSocket::wasAhead).count());
    counts.put(
        "overtaken reads", cluster.groups.stream().mapToDouble(SimGroup::overtakenReads).sum());
    counts.put(
        "terms led with Raft",
        cluster.groups.stream().mapToDouble(SimGroup::termsLedWithRaft).sum());
    return counts;
  }
}
