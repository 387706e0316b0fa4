package io.tenure.simulation;

import io.tenure.edge.Code;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * An operator who keeps asking for objects to move, often while they are already moving. If the
 * cluster has shards to move shares between, that goes on too.
 */
final class Mover {
  private static final List<String> REGIONS = List.of("a", "c");

  private final World world;
  private final SimCluster cluster;
  private final Supplier<List<String>> objects;
  private final Optional<Shuffler> shuffler;
  private boolean isStopped;

  Mover(World world, SimCluster cluster, Supplier<List<String>> objects) {
    this.world = world;
    this.cluster = cluster;
    this.objects = objects;
    this.shuffler =
        cluster.hasTransfers() ? Optional.of(new Shuffler(world, cluster)) : Optional.empty();
  }

  void start() {
    shuffler.ifPresent(Shuffler::start);
    int longestPauseMillis = world.pick(List.of(300, 1000, 3000));
    world.after(world.nanosBetween(500, 1000), () -> keepMoving(longestPauseMillis));
  }

  void stop() {
    isStopped = true;
    shuffler.ifPresent(Shuffler::stop);
  }

  private void keepMoving(int longestPauseMillis) {
    if (isStopped) {
      return;
    }
    world.after(world.nanosBetween(0, longestPauseMillis), () -> keepMoving(longestPauseMillis));
    SimNode edge = world.pick(cluster.edges);
    String object = world.pick(objects.get());
    String home = world.pick(REGIONS);
    if (edge.isRunning()) {
      world.note("move %s to %s".formatted(object, home));
      boolean wasThere = home.equals(cluster.regionOf(object));
      cluster
          .laneOf(edge)
          .move(
              object,
              home,
              result -> {
                if (result.code() == Code.OK) {
                  cluster.meters.counter(wasThere ? "stayed" : "moved").increment();
                }
              });
    }
  }

  /** Once all is calm, nothing is left of any move, and a last one gets its object there. */
  void demandAllSettled() {
    List<String> all = objects.get();
    world.runFor(65_000);
    shuffler.ifPresent(Shuffler::demandAllSettled);
    for (String object : all) {
      if (cluster.hasMoveUnderWay(object)) {
        throw new AssertionError("moves: %s was neither moved nor left alone".formatted(object));
      }
    }
    String object = world.pick(all);
    String home = world.pick(REGIONS);
    Code[] answer = {null};
    cluster.laneOf(cluster.edges.getFirst()).move(object, home, it -> answer[0] = it.code());
    world.runFor(10_000);
    if (answer[0] != Code.OK || !cluster.regionOf(object).equals(home)) {
      throw new AssertionError(
          "moves: %s did not get to %s: %s".formatted(object, home, answer[0]));
    }
  }
}
