package io.tenure.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.legacy.ProtoOperation;
import io.tenure.wire.Batch;
import io.tenure.wire.Batches;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * One seed in which generated names are read from every region just as they are first written. The
 * heir starts such an object before its shard knows, while the reads run under trial leases.
 */
public final class FirstWriteRace {
  private static final int NAMES = 5;
  private static final int FURTHER_WRITES = 4;
  private static final int TURN_MILLIS = 100;

  /** A host's clock may be a twentieth fast, and its turn so much shorter. */
  private static final int LEAST_TURN_MILLIS = TURN_MILLIS * 20 / 21 - 1;

  private static final ThreadLocal<List<Long>> STARTS_MILLIS =
      ThreadLocal.withInitial(ArrayList::new);

  /** Notes when each of its turns starts, even if the result is thrown away. */
  public static final class Draft extends DurableObject {
    private final Cell<Long> writes = cell("writes", 0L);

    public void write() {
      writes.set(read() + 1);
    }

    @ReadOnly
    public long read() {
      long count = writes.get();
      STARTS_MILLIS.get().add(now().toEpochMilli());
      return count;
    }
  }

  private FirstWriteRace() {}

  /**
   * Returns how many objects were inherited. Throws an AssertionError that starts with "P0" if two
   * turns of one name overlap.
   */
  public static double run(long seed) {
    var bench = new Workbench(seed, Draft.class);
    World world = bench.world;
    world.runFor(5000);
    // While a lost claim waits to be sent again, the shard still takes its name for unused.
    bench.cluster.network.loses =
        it ->
            it instanceof Batch batch
                && Batches.operationsOf(batch).stream().anyMatch(ProtoOperation::hasClaim)
                && world.chance(0.3);
    for (int i = 0; i < NAMES; i++) {
      String object = "draft/" + bench.cluster.generateName();
      List<Long> starts = STARTS_MILLIS.get();
      starts.clear();
      bench.cluster.fixedTurnNanos = MILLISECONDS.toNanos(TURN_MILLIS);
      // The write's arguments are checked first, which takes as long as a turn.
      bench.send(object, "write", Map.of(), "", _ -> {});
      // Further writes keep the object running while the read waits for its trial lease.
      for (int more = 0; more < FURTHER_WRITES; more++) {
        world.after(
            world.nanosBetween(TURN_MILLIS * 3 / 2, TURN_MILLIS * 2),
            () -> bench.send(object, "write", Map.of(), "", _ -> {}));
      }
      world.after(
          world.nanosBetween(TURN_MILLIS / 2, TURN_MILLIS * 3 / 2),
          () -> bench.send(object, "read", Map.of(), "", _ -> {}));
      world.runFor(11_000);
      for (int turn = 1; turn < starts.size(); turn++) {
        if (starts.get(turn) - starts.get(turn - 1) < LEAST_TURN_MILLIS) {
          throw new AssertionError("P0: turns of %s began at %s".formatted(object, starts));
        }
      }
    }
    return bench.cluster.meters.counter("tenure.host.claims.inherited").count();
  }
}
