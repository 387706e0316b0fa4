package io.tenure.simulation;

import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.mill.Bank;
import io.tenure.testkit.bank.BankAudit;
import io.tenure.testkit.bank.Transfer;
import io.tenure.testkit.bank.Transfers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/**
 * Has a few bank accounts pay each other by calls, and then has {@link BankAudit} judge whether the
 * transfers were atomic and strictly serializable. The seed also chooses the {@link Kind} of storm.
 */
public final class BankStorm {
  enum Kind {
    /**
     * No faults. No call may be {@linkplain DeadlockWatch stuck} or {@linkplain TimeoutWatch time
     * out}, and every transfer must get a final answer.
     */
    CALM,
    FAULTS,
    /** Faults, while accounts move between the shards and hosts hand their objects over. */
    MOVES,
    /** A backup is taken under load and light faults, and the cluster is later put back to it. */
    RESTORE,
    /** Faults, while clocks run at rates far beyond the lease's margin. Locks rely on no clock. */
    WILD_CLOCKS;

    LongStream seeds() {
      return LongStream.iterate(List.of(values()).indexOf(this), seed -> seed + values().length);
    }
  }

  private static final int TRANSFERS = 80;
  private static final int RETRIES = 3;

  private final Kind kind;
  private final Workbench bench;
  private final World world;
  private final SimCluster cluster;
  private final Transfers transfers;
  private final DeadlockWatch deadlocks;
  private final TimeoutWatch timeouts;
  private final Set<String> unfinished = new TreeSet<>();
  private final List<SimSocket> sockets = new ArrayList<>();
  private final Map<String, Integer> counts = new TreeMap<>();
  private boolean isOver;

  private BankStorm(long seed) {
    kind =
        seed >= SimCluster.FIRST_SEED_WITH_TRANSFERS
            ? Kind.MOVES
            : Kind.values()[(int) (seed % Kind.values().length)];
    bench = new Workbench(seed, Duration.ofHours(1), kind != Kind.WILD_CLOCKS, Bank.class);
    world = bench.world;
    cluster = bench.cluster;
    deadlocks = new DeadlockWatch(world);
    timeouts = new TimeoutWatch(world);
    if (kind == Kind.CALM) {
      cluster.network.tap =
          message -> {
            deadlocks.see(message);
            timeouts.see(message);
          };
    }
    transfers = new Transfers("bank", world.pick(List.of(5, 6, 10)), world.random.split());
    if (kind == Kind.WILD_CLOCKS) {
      transfers.drawNoPeeks();
    }
  }

  /**
   * Returns how often each kind of thing happened. A failure's message starts with the name of the
   * rule that was broken.
   */
  public static Map<String, Integer> run(long seed) {
    return checked(
        new BankStorm(seed),
        seed,
        storm -> {
          Map<String, Integer> counts = storm.play();
          storm.demandNoTimeouts();
          return counts;
        });
  }

  /** Whether the seed has no fault, and yet a transfer times out. All other rules are demanded. */
  static boolean timesOutWithoutFault(long seed) {
    var calm = new BankStorm(seed);
    return calm.kind == Kind.CALM
        && checked(
            calm,
            seed,
            storm -> {
              var _ = storm.play();
              return !storm.timeouts.unexplained().isEmpty();
            });
  }

  private static <T> T checked(BankStorm storm, long seed, Function<BankStorm, T> play) {
    try {
      return play.apply(storm);
    } catch (AssertionError | RuntimeException failure) {
      String diary = String.join("\n", storm.world.diary);
      throw new AssertionError(
          "%s%nReplay with -Dseed=%d. %s%n%s"
              .formatted(failure.getMessage(), seed, storm.kind, diary),
          failure);
    }
  }

  private Map<String, Integer> play() {
    List<String> objects = transfers.busyAccounts().stream().map(BankStorm::object).toList();
    objects.forEach(this::listenTo);
    world.runFor(3000);
    var nemesis = new Nemesis(world, cluster);
    var mover = new Mover(world, cluster, () -> objects);
    var backup = new SimBackup(world, cluster);
    if (kind != Kind.CALM) {
      nemesis.strikeEvery(kind == Kind.RESTORE ? 8000 : world.pick(List.of(1000, 3000, 8000)));
    }
    if (kind == Kind.MOVES) {
      mover.start();
      new Restarts(world, cluster).scatterOver(20_000);
    }
    for (int i = 0; i < TRANSFERS; i++) {
      if (kind == Kind.RESTORE && i % 20 == 10) {
        backup.take();
        // These fall between the snapshots of the two shards.
        for (int more = 0; more < 8; more++) {
          world.after(world.nanosBetween(0, 2000), () -> begin(transfers.draw(world.step())));
        }
      }
      begin(transfers.draw(world.step()));
      world.runFor(world.chance(0.6) ? 0 : world.random.nextInt(kind == Kind.CALM ? 4000 : 2000));
    }
    nemesis.mendAll();
    mover.stop();
    backup.stop();
    isOver = backup.exists();
    if (backup.exists()) {
      backup.restore();
    }
    settle();
    return judge(backup);
  }

  private void listenTo(String object) {
    SimNode edge = world.pick(cluster.edges);
    var socket = new SimSocket(object, edge, OptionalLong.empty(), world.step());
    sockets.add(socket);
    socket.seat = cluster.laneOf(edge).join(object, "", socket.after, socket);
  }

  private void begin(Transfer transfer) {
    unfinished.add(transfer.id());
    send(transfer, RETRIES);
    if (world.chance(0.15)) {
      world.after(world.nanosBetween(0, world.chance(0.5) ? 200 : 5000), () -> send(transfer, 0));
    }
  }

  private void send(Transfer transfer, int retries) {
    if (isOver) {
      return;
    }
    transfer.attempted();
    bench.home = world.pick(List.of("a", "c"));
    bench.send(
        object(transfer.account()),
        transfer.method(),
        transfer.arguments(),
        transfer.id(),
        result -> {
          transfer.answered(answer(transfer, result));
          counts.merge("answered " + result.code().word, 1, Integer::sum);
          if (result.code().word.equals("timeout")) {
            timeouts.timedOut(transfer.id());
          }
          if (!result.code().isRetryable()) {
            unfinished.remove(transfer.id());
          }
          if (result.code().isRetryable() && retries > 0) {
            world.after(world.nanosBetween(0, 1000), () -> send(transfer, retries - 1));
          }
        });
  }

  private Transfer.Answer answer(Transfer transfer, Result result) {
    String json = "";
    if (result.code() == Code.OK) {
      json = result.value().toStringUtf8();
    } else if (result.explanation().objectsCode().equals(transfer.id())) {
      json = result.explanation().data();
    }
    Code code = result.code();
    return new Transfer.Answer(
        world.step(), code.word, !code.isRetryable(), result.mayHaveApplied(), json);
  }

  /** Nobody calls meanwhile, so the cluster has to finish every transaction by itself. */
  private void settle() {
    world.runFor(120_000);
    if (world.diary.stream().anyMatch(line -> line.contains("ms  jump the wall"))) {
      // If clocks were a day ahead, a wake-up may be due only then.
      cluster.network.nodes.values().forEach(node -> node.setWallError(2 * 86_400_000L));
      world.runFor(60_000);
    }
  }

  private Map<String, Integer> judge(SimBackup backup) {
    for (SimSocket socket : sockets) {
      String account = socket.object.substring(object("").length());
      socket.marks.forEach((number, digest) -> transfers.heard(account, number, digest.intValue()));
      counts.merge("events", socket.marks.size(), Integer::sum);
    }
    double inquiriesBefore = inquiries();
    BankAudit audit =
        backup.exists()
            ? BankAudit.ofBackup(transfers, this::page, backup.begunAtStep())
            : BankAudit.of(transfers, this::page);
    if (inquiries() > inquiriesBefore) {
      throw new AssertionError("progress: an account was still locked when its book was read");
    }
    if (!audit.complaints().isEmpty()) {
      throw new AssertionError(String.join("\n", audit.complaints()));
    }
    counts.putAll(audit.counts());
    counts.put("restores", backup.exists() ? 1 : 0);
    audit.slowSteps().forEach(timeouts::timedOut);
    if (!deadlocks.stuckCalls().isEmpty()) {
      throw new AssertionError("deadlock: calls were stuck at " + deadlocks.stuckCalls());
    }
    if (kind == Kind.CALM && !unfinished.isEmpty()) {
      throw new AssertionError("progress: no final answer without any fault: " + unfinished);
    }
    return counts;
  }

  private void demandNoTimeouts() {
    if (kind == Kind.CALM && !timeouts.unexplained().isEmpty()) {
      throw new AssertionError(
          "timeout: %s timed out without any fault".formatted(timeouts.unexplained()));
    }
  }

  /** How often a locked callee has asked its root for the verdict. */
  private double inquiries() {
    return cluster.meters.counter("tenure.host.transaction.inquiries").count();
  }

  private JsonNode page(String account, int from) {
    try {
      return bench.call(object(account), "page", Map.of("from", from));
    } catch (AssertionError refused) {
      throw new AssertionError("progress: %s cannot be read".formatted(account), refused);
    }
  }

  private static String object(String account) {
    return "bank/" + account;
  }
}
