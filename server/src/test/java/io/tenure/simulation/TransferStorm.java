package io.tenure.simulation;

import com.google.errorprone.annotations.FormatMethod;
import io.tenure.api.spi.JsonMapping;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.group.Records;
import io.tenure.store.shard.backups.MovedObjects;
import io.tenure.wire.ExportPage;
import io.tenure.wire.Lease;
import io.tenure.wire.ObjectPiece;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.Future;

/**
 * Has shares go to and fro under faults, while many objects are written, listed and backed up. Each
 * must be in every listing and every backup exactly once, each alarm must ring once with nobody
 * calling, and a call that is repeated at the end must not apply again.
 */
public final class TransferStorm {
  private static final int OBJECTS = 24;

  private record Call(String method, String item, String key, long number) {}

  /** One object, and what it must hold. It gets one call at a time. */
  private static final class Model {
    final Set<String> items = new TreeSet<>();
    final List<Call> calls = new ArrayList<>();
    long acknowledged;
    long rings;

    /** The key of its last call expired before there was an answer. */
    boolean isInDoubt;
  }

  private final Workbench bench;
  private final World world;
  private final SimCluster cluster;
  private final Map<String, Model> models = new TreeMap<>();

  private TransferStorm(long seed) {
    Duration keyWindow = Duration.ofSeconds(seed % 3 == 0 ? 20 : 3600);
    bench = new Workbench(SimCluster.FIRST_SEED_WITH_TRANSFERS + seed, keyWindow, Locker.class);
    world = bench.world;
    cluster = bench.cluster;
  }

  /** Returns how often the rare paths ran. A failure's message starts with the broken rule. */
  public static Map<String, Double> run(long seed) {
    return run(new TransferStorm(seed), seed);
  }

  /** The same, in a cluster that has been upgraded from this format, or with 0 in a new one. */
  static void runUpgradedFrom(int format, long seed) {
    var storm = new TransferStorm(seed);
    storm.cluster.setUpgradedFrom(format);
    var _ = run(storm, seed);
  }

  private static Map<String, Double> run(TransferStorm storm, long seed) {
    try {
      storm.play(/* hasMoves= */ seed % 2 == 0);
    } catch (AssertionError | RuntimeException failure) {
      String diary = String.join("\n", storm.world.diary);
      throw new AssertionError(
          "%s%nReplay with -Dseed=%d.%n%s".formatted(failure.getMessage(), seed, diary), failure);
    }
    Map<String, Double> counts = new TreeMap<>();
    for (String path :
        List.of(
            "transferred",
            "transfer aborted",
            "shares ordered back",
            "moved",
            "listed",
            "backed up")) {
      counts.put(path, storm.cluster.meters.counter(path).count());
    }
    return counts;
  }

  private void play(boolean hasMoves) {
    for (int i = 0; i < OBJECTS; i++) {
      String object = "locker/" + (i % 4 == 0 ? cluster.generateName() : "n" + i);
      models.put(object, new Model());
      begin(object, "put");
    }
    world.runFor(5000);
    List<String> objects = List.copyOf(models.keySet());
    var nemesis = new Nemesis(world, cluster);
    var mover = new Mover(world, cluster, () -> hasMoves ? objects : List.of("locker/unused"));
    var backup = new SimBackup(world, cluster);
    nemesis.strikeEvery(world.pick(List.of(2000, 8000, 30_000)));
    mover.start();
    for (int i = 0; i < 400; i++) {
      begin(world.pick(objects), world.pick(List.of("put", "put", "remove", "clear", "remind")));
      if (i % 4 == 0) {
        list();
      }
      if (i % 50 == 0) {
        Map<String, Long> acknowledged = new TreeMap<>();
        models.forEach((object, model) -> acknowledged.put(object, model.acknowledged));
        backup.takeAndRead(pages -> checkBackup(pages, acknowledged));
      }
      world.runFor(world.random.nextInt(250));
    }
    nemesis.mendAll();
    mover.stop();
    mover.demandAllSettled();
    objects.forEach(this::checkAtRest);
  }

  private void begin(String object, String method) {
    Model model = models.get(object);
    if (model.acknowledged < model.calls.size()) {
      return;
    }
    String key =
        world.chance(0.5)
            ? "opaque-" + world.step()
            : new UUID(bench.nowMillis() << 16 | 0x7000, Long.MIN_VALUE | world.step()).toString();
    var call = new Call(method, "item-" + world.random.nextInt(4), key, model.calls.size() + 1);
    model.calls.add(call);
    switch (method) {
      case "put" -> model.items.add(call.item());
      case "remove" -> model.items.remove(call.item());
      case "clear" -> model.items.clear();
      default -> model.rings++;
    }
    insist(object, call);
  }

  private void insist(String object, Call call) {
    Model model = models.get(object);
    if (model.acknowledged >= call.number() || model.isInDoubt) {
      return;
    }
    world.after(world.nanosBetween(2000, 4000), () -> insist(object, call));
    bench.send(
        object,
        call.method(),
        Map.of("item", call.item()),
        call.key(),
        result -> {
          if (result.code() == Code.OK) {
            checkAnswer(object, call, result);
            model.acknowledged = Math.max(model.acknowledged, call.number());
          }
          model.isInDoubt |=
              result.code() == Code.KEY_EXPIRED && model.acknowledged < call.number();
        });
  }

  private static void checkAnswer(String object, Call call, Result result) {
    long number = Long.parseLong(result.value().toStringUtf8());
    demand(number >= call.number(), "P1: %s has lost a change before %s", object, call);
    demand(number == call.number(), "P4: %s answered %s with %d", object, call, number);
  }

  private void list() {
    SimNode edge = world.pick(cluster.edges);
    if (edge.isRunning() && cluster.stores.getLast().isRunning()) {
      var listing = Listings.at(cluster, edge).list("locker", "", "", 100);
      // A future would swallow a failed check.
      world.after(
          world.nanosBetween(11_000, 12_000),
          () -> {
            if (listing.state() == Future.State.SUCCESS) {
              List<String> names =
                  listing.resultNow().names().stream().map("locker/"::concat).toList();
              demand(names.equals(List.copyOf(models.keySet())), "listing: it has %s", names);
              cluster.meters.counter("listed").increment();
            }
          });
    }
  }

  private void checkBackup(Map<Integer, ExportPage> pages, Map<String, Long> acknowledged) {
    var moved = new MovedObjects();
    pages.forEach(moved::note);
    Map<String, Set<Integer>> shardsByObject = new TreeMap<>();
    Map<String, Long> changes = new TreeMap<>();
    pages.forEach(
        (shard, page) -> {
          for (ObjectPiece stored : page.getPiecesList()) {
            ObjectPiece piece = moved.settled(shard, stored);
            if (piece.hasLease()) {
              changes.put(
                  piece.getObject(),
                  Records.parse(Lease.parser(), piece.getLease()).getLastEvent());
            }
            // The results of keys, whose rows begin with an r, may be in any shard.
            if (piece.hasLease()
                || piece.getRowsList().stream().anyMatch(it -> it.getKey().byteAt(0) != 'r')) {
              shardsByObject.computeIfAbsent(piece.getObject(), _ -> new TreeSet<>()).add(shard);
            }
          }
        });
    acknowledged.forEach(
        (object, number) -> {
          Set<Integer> shards = shardsByObject.getOrDefault(object, Set.of());
          demand(shards.size() == 1, "backup: it has %s in the shards %s", object, shards);
          demand(changes.getOrDefault(object, -1L) >= number, "backup: its %s is too old", object);
        });
    cluster.meters.counter("backed up").increment();
  }

  private void checkAtRest(String object) {
    Model model = models.get(object);
    demand(!cluster.hasAlarm(object), "alarms: nobody has woken %s", object);
    for (Call call : model.calls.subList(0, (int) model.acknowledged)) {
      Result result = bench.await(object, call.method(), Map.of("item", call.item()), call.key());
      if (result.code() != Code.KEY_EXPIRED) {
        demand(result.code() == Code.OK, "P5: %s answers %s", object, result.code());
        checkAnswer(object, call, result);
      }
    }
    var found =
        JsonMapping.VALUES.treeToValue(
            bench.call(object, "contents", Map.of()), Locker.Contents.class);
    var wanted = new Locker.Contents(List.copyOf(model.items), model.calls.size(), model.rings);
    demand(model.isInDoubt || found.equals(wanted), "P1: %s has %s, not %s", object, found, wanted);
  }

  @FormatMethod
  private static void demand(boolean holds, String otherwise, Object... details) {
    if (!holds) {
      throw new AssertionError(otherwise.formatted(details));
    }
  }
}
