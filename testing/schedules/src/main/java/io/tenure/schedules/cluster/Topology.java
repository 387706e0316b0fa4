package io.tenure.schedules.cluster;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * The machines of one schedule, and the flags that they share.
 *
 * @param founders the three coordinators and three stores that start the cluster
 * @param spares further nodes, which may join at any time
 * @param roundTripsMillis by two regions' names in order, such as {@code ac}
 */
public record Topology(
    List<Node.Identity> founders,
    List<Node.Identity> spares,
    Map<String, Integer> roundTripsMillis,
    Duration syncTime,
    Duration shrinkAfter,
    List<String> flags) {
  private static final List<String> REGIONS = List.of("a", "b", "c", "d");
  private static final List<String> SIZE_FLAGS = List.of("--cores=2", "--partitions=1");
  private static final Duration DEFAULT_SHRINK_AFTER = Duration.ofSeconds(45);

  public static Topology draw(RandomGenerator random) {
    boolean areRolesApart = random.nextInt(3) > 0;
    List<Node.Identity> founders = new ArrayList<>();
    for (String region : REGIONS.subList(0, 3)) {
      if (areRolesApart) {
        founders.add(new Node.Identity(region + "0", region, "coordinator"));
      }
      founders.add(
          new Node.Identity(region + "1", region, areRolesApart ? "store" : "store,coordinator"));
    }
    Duration shrinkAfter = Duration.ofSeconds(anyOf(random, 5, 5, 10, 20, 45));
    List<String> flags = new ArrayList<>(SIZE_FLAGS);
    flags.addAll(
        List.of(
            "--shrink-after=" + shrinkAfter.toSeconds() + "s",
            "--repair-after=" + anyOf(random, "5s", "5s", "10s", "20s", "5m"),
            "--checkpoint-bytes=" + anyOf(random, 16 << 10, 128 << 10, 2 << 20, 128 << 20)));
    Duration syncTime = Duration.ofNanos(anyOf(random, 200_000, 1_000_000, 5_000_000));
    return new Topology(
        founders, drawSpares(random), drawDistances(random), syncTime, shrinkAfter, flags);
  }

  /** The same machines with the server's own defaults, under which a log grows to 128 MiB. */
  public Topology withDefaultTuning(String... exceptions) {
    List<String> all = new ArrayList<>(SIZE_FLAGS);
    all.addAll(List.of(exceptions));
    return new Topology(founders, spares, roundTripsMillis, syncTime, DEFAULT_SHRINK_AFTER, all);
  }

  /** The same machines with two shards for each store, and an edge and host in two regions. */
  public Topology withApplication(Path jar) {
    List<Node.Identity> all = new ArrayList<>(founders);
    List.of("a", "b")
        .forEach(region -> all.add(new Node.Identity(region + "9", region, "edge,host")));
    List<String> allFlags = new ArrayList<>(flags);
    allFlags.addAll(List.of("--shards-per-store=2", "--app=" + jar));
    return new Topology(all, spares, roundTripsMillis, syncTime, shrinkAfter, allFlags);
  }

  long delayNanos(String from, String to) {
    String regions = from.compareTo(to) < 0 ? from + to : to + from;
    return from.equals(to) ? 100_000 : roundTripsMillis.get(regions) * 500_000L;
  }

  private static List<Node.Identity> drawSpares(RandomGenerator random) {
    int regions = random.nextInt(4) == 0 ? 4 : 3;
    int firstRegion = random.nextInt(regions);
    List<Node.Identity> spares = new ArrayList<>();
    for (int count = anyOf(random, 1, 2, 3, 3, 3, 4); spares.size() < count; ) {
      int turn = random.nextInt(4) == 0 ? random.nextInt(regions) : firstRegion + spares.size();
      String region = REGIONS.get(turn % regions);
      String roles = random.nextInt(3) == 0 ? "store,coordinator" : "store";
      spares.add(new Node.Identity(region + (spares.size() + 2), region, roles));
    }
    return spares;
  }

  private static Map<String, Integer> drawDistances(RandomGenerator random) {
    int longestMillis = anyOf(random, 4, 40, 160);
    Map<String, Integer> millis = new TreeMap<>();
    for (int first = 0; first < REGIONS.size(); first++) {
      for (String second : REGIONS.subList(first + 1, REGIONS.size())) {
        millis.put(REGIONS.get(first) + second, random.nextInt(2, longestMillis));
      }
    }
    return millis;
  }

  @SafeVarargs
  private static <T> T anyOf(RandomGenerator random, T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
