package io.tenure.simulation;

import com.google.protobuf.ByteString;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.wire.Role;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * The same light load on every edge, whatever the cluster's size: rooms, and a few writes a second.
 * A tenth of each is for objects of other regions.
 */
final class ScaleLoad {
  private static final int OBJECTS_PER_HOST = 10;
  private static final int ROOMS_PER_EDGE = 200;
  static final int CALLS_PER_SECOND = 10;

  private record Waiting(ScaleProcess edge, long sinceNanos) {}

  final List<String> failures = new ArrayList<>();

  private final ScaleCluster cluster;
  private final World world;
  private final int objectsPerRegion;
  private final Map<Long, Waiting> waiting = new LinkedHashMap<>();
  private long calls;
  private long longestNanos;

  ScaleLoad(ScaleCluster cluster) {
    this.cluster = cluster;
    this.world = cluster.world;
    this.objectsPerRegion =
        OBJECTS_PER_HOST * cluster.alive(Role.HOST).size() / cluster.regions.size();
    for (ScaleProcess edge : cluster.alive(Role.EDGE)) {
      for (int i = 0; i < ROOMS_PER_EDGE; i++) {
        edge.node.loop().after(world.nanosBetween(0, 5000), () -> subscribe(edge));
      }
      keepCalling(edge);
    }
  }

  /** The longest that a call has waited since this was last asked, or is still waiting. */
  long takeLongestWaitMillis() {
    waiting.values().removeIf(call -> !call.edge().node.isAlive());
    waiting.values().forEach(this::time);
    long millis = longestNanos / 1_000_000;
    longestNanos = 0;
    return millis;
  }

  private void subscribe(ScaleProcess edge) {
    String home = drawHome(edge);
    var socket = new SimSocket(drawObject(home), edge.node, OptionalLong.empty(), world.step());
    socket.seat = edge.lane().join(socket.object, home, socket.after, socket);
  }

  private void keepCalling(ScaleProcess edge) {
    long pauseNanos = world.nanosBetween(0, 2000 / CALLS_PER_SECOND);
    edge.node.loop().after(pauseNanos, () -> call(edge));
  }

  private void call(ScaleProcess edge) {
    keepCalling(edge);
    long mark = ++calls;
    String home = drawHome(edge);
    ByteString arguments =
        ByteString.copyFromUtf8("{\"mark\":%d,\"padBytes\":0,\"refuse\":false}".formatted(mark));
    var write = new Invocation(drawObject(home), "append", arguments, false, "", home, false);
    waiting.put(mark, new Waiting(edge, world.nowNanos()));
    edge.lane()
        .call(
            new Client(),
            write,
            result -> {
              time(waiting.remove(mark));
              if (result.code() != Code.OK) {
                failures.add(
                    "%s at %s: %s".formatted(write.object(), edge.node.id(), result.code()));
              }
            });
  }

  private void time(Waiting call) {
    longestNanos = Math.max(longestNanos, world.nowNanos() - call.sinceNanos());
  }

  private String drawHome(ScaleProcess edge) {
    return world.chance(0.1) ? world.pick(cluster.regions) : edge.node.info.getRegion();
  }

  private String drawObject(String home) {
    return "tape/" + home + world.random.nextInt(objectsPerRegion);
  }
}
