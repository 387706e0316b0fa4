package io.tenure.simulation;

import static java.util.Collections.nCopies;
import static java.util.stream.Collectors.toMap;

import com.google.protobuf.ByteString;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.wire.Role;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Where the objects of a lost node or region go, and how soon. Work takes no time here, so the
 * times are those of the protocol and the distances alone.
 */
final class Loss {
  private static final int OBJECTS_PER_HOST = 200;
  private static final int PATIENCE_MILLIS = 9000;

  /** One write to each of some objects, all at once. */
  final class Volley {
    final Map<String, String> owners = new TreeMap<>();
    final List<Long> waitsMillis = new ArrayList<>();
    int failures;

    private Volley(Collection<String> objects, String region) {
      List<ScaleProcess> edges = in(region, cluster.alive(Role.EDGE));
      failures = objects.size();
      objects.forEach(object -> write(object, cluster.world.pick(edges)));
      cluster.world.runFor(PATIENCE_MILLIS);
      Collections.sort(waitsMillis);
    }

    private void write(String object, ScaleProcess edge) {
      long sentNanos = cluster.world.nowNanos();
      String arguments = "{\"mark\":%d,\"padBytes\":0,\"refuse\":false}".formatted(++marks);
      var write =
          new Invocation(
              object, "append", ByteString.copyFromUtf8(arguments), false, "", home, false);
      edge.lane()
          .call(
              new Client(),
              write,
              result -> {
                if (result.code() == Code.OK) {
                  failures--;
                  owners.put(object, result.owner());
                  waitsMillis.add((cluster.world.nowNanos() - sentNanos) / 1_000_000);
                }
              });
    }

    long medianMillis() {
      return waitsMillis.get(waitsMillis.size() / 2);
    }

    Map<String, Integer> percentByRegion() {
      Map<String, Integer> counts = new TreeMap<>();
      owners.values().forEach(host -> counts.merge(host.substring(0, 1), 1, Integer::sum));
      counts.replaceAll((_, count) -> Math.round(100f * count / owners.size()));
      return counts;
    }

    /** Of what a host has while all is well. */
    int mostPercentOnAHost() {
      Map<String, Integer> counts =
          owners.values().stream().collect(toMap(host -> host, _ -> 1, Integer::sum));
      return 100 * Collections.max(counts.values()) / OBJECTS_PER_HOST;
    }
  }

  /** Sent at the moment of the loss. */
  final Volley first;

  /** Sent when the objects are back, and again once leadership has settled. */
  final Volley soon;

  final Volley later;

  private final ScaleCluster cluster;
  private final String home;
  private long marks;

  /** The clients of a lost region go to the edges of the nearest. */
  private Loss(List<List<Role>> inEachRegion, String home, boolean isWholeRegion) {
    this.home = home;
    cluster = new ScaleCluster(1, inEachRegion);
    cluster.form();
    List<ScaleProcess> hosts = in(home, cluster.alive(Role.HOST));
    List<String> objects =
        IntStream.range(0, OBJECTS_PER_HOST * hosts.size()).mapToObj(i -> "tape/" + i).toList();
    Map<String, String> owners = new Volley(objects, home).owners;
    String callers = isWholeRegion ? nearestTo(home) : home;
    new Volley(objects, callers);

    List<ScaleProcess> victims = isWholeRegion ? in(home, cluster.processes) : hosts.subList(0, 1);
    victims.forEach(victim -> victim.node.kill());
    Predicate<String> isLost = object -> !cluster.network.nodes.get(owners.get(object)).isAlive();
    List<String> lost = objects.stream().filter(isLost).toList();
    first = new Volley(lost, callers);
    soon = new Volley(lost, callers);
    cluster.world.runFor(15_000);
    later = new Volley(lost, callers);
  }

  static Loss ofRegion(List<List<Role>> inEachRegion, String region) {
    return new Loss(inEachRegion, region, /* isWholeRegion= */ true);
  }

  static Loss ofHost(List<List<Role>> inEachRegion, String region) {
    return new Loss(inEachRegion, region, /* isWholeRegion= */ false);
  }

  static List<List<Role>> region(int both, int hosts, int stores, int edges) {
    List<List<Role>> nodes = new ArrayList<>(nCopies(both, List.of(Role.HOST, Role.STORE)));
    nodes.addAll(nCopies(hosts, List.of(Role.HOST)));
    nodes.addAll(nCopies(stores, List.of(Role.STORE)));
    nodes.addAll(nCopies(edges, List.of(Role.EDGE)));
    return nodes;
  }

  private String nearestTo(String region) {
    List<String> edges = cluster.alive(Role.EDGE).stream().map(it -> it.node.id()).toList();
    return cluster.newest().nearestFirst(region, edges).stream()
        .map(cluster.newest()::regionOf)
        .filter(it -> !it.equals(region))
        .findFirst()
        .orElseThrow();
  }

  private static List<ScaleProcess> in(String region, List<ScaleProcess> processes) {
    return processes.stream().filter(it -> it.node.info.getRegion().equals(region)).toList();
  }

  @Override
  public String toString() {
    return "%s%%, at most +%d%% on a host, last back after %d ms, %d failed, then writes of %d and %d ms"
        .formatted(
            first.percentByRegion(),
            first.mostPercentOnAHost(),
            first.waitsMillis.getLast(),
            first.failures + soon.failures + later.failures,
            soon.medianMillis(),
            later.medianMillis());
  }

  /** Takes a region's nodes that are host and store, its hosts, stores and edges; then regions. */
  public static void main(String[] words) {
    int[] counts = IntStream.range(0, 4).map(i -> Integer.parseInt(words[i])).toArray();
    List<List<Role>> nodes = region(counts[0], counts[1], counts[2], counts[3]);
    for (String lost : List.of(words).subList(4, words.length)) {
      System.out.println("Region " + lost + ": " + ofRegion(nodes, lost));
      System.out.println("A host of " + lost + ": " + ofHost(nodes, lost));
    }
  }
}
