package io.tenure.simulation;

import com.google.protobuf.ByteString;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.wire.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Five regions with three shards each, and sites beside one of them, which keep writing to objects
 * that they have no hints for while something there is lost. Work takes no time here, so the times
 * are those of the protocol and the distances alone.
 */
final class OrphanedSites {
  static final int SITE_MILLIS = 8;
  private static final int SITES = 4;
  private static final int PAUSE_MILLIS = 5;
  private static final int BEFORE_MILLIS = 2000;
  private static final int AFTER_MILLIS = 14_000;
  private static final ByteString ARGUMENTS =
      ByteString.copyFromUtf8("{\"mark\":1,\"padBytes\":0,\"refuse\":false}");

  /** An object's first write since the set-up. Its times count from the loss. */
  record Write(long sentMillis, long answeredMillis, String region) {
    long waitMillis() {
      return answeredMillis - sentMillis;
    }
  }

  final ScaleCluster cluster = new ScaleCluster(1, Loss.region(3, 2, 0, 3));
  final List<Write> writes = new ArrayList<>();
  int failures;

  private long lostNanos;

  OrphanedSites(String home, Predicate<String> isLost) {
    List<ScaleProcess> sites =
        IntStream.range(0, SITES)
            .mapToObj(i -> cluster.add(ScaleNetwork.site(home, SITE_MILLIS, i), List.of(Role.EDGE)))
            .toList();
    cluster.form();
    cluster.settle();
    int count = (BEFORE_MILLIS + AFTER_MILLIS) / PAUSE_MILLIS;
    ScaleProcess creator =
        cluster.alive(Role.EDGE).stream()
            .filter(it -> it.node.info.getRegion().equals(home))
            .findFirst()
            .orElseThrow();
    for (int i = 0; i < count; i++) {
      creator.lane().call(new Client(), writeTo(i), _ -> {});
      cluster.world.runFor(2);
    }
    cluster.world.runFor(5000);

    lostNanos = cluster.world.nowNanos() + BEFORE_MILLIS * 1_000_000L;
    for (int i = 0; i < count; i++) {
      if (i == BEFORE_MILLIS / PAUSE_MILLIS) {
        cluster.processes.stream()
            .filter(it -> !sites.contains(it) && isLost.test(it.node.id()))
            .forEach(it -> it.node.kill());
      }
      write(i, sites.get(i % SITES));
      cluster.world.runFor(PAUSE_MILLIS);
    }
    cluster.world.runFor(10_000);
  }

  private static Invocation writeTo(int number) {
    return new Invocation("tape/" + number, "append", ARGUMENTS, false, "", "", false);
  }

  private void write(int number, ScaleProcess site) {
    long sentMillis = nowMillis();
    failures++;
    site.lane()
        .call(
            new Client(),
            writeTo(number),
            result -> {
              if (result.code() == Code.OK) {
                failures--;
                String region = cluster.newest().regionOf(result.owner());
                writes.add(new Write(sentMillis, nowMillis(), region));
              }
            });
  }

  private long nowMillis() {
    return (cluster.world.nowNanos() - lostNanos) / 1_000_000;
  }

  /** For each half second, and each region that took the objects: the median and longest wait. */
  @Override
  public String toString() {
    Map<Long, Map<String, List<Long>>> waits = new TreeMap<>();
    for (Write write : writes) {
      waits
          .computeIfAbsent(Math.floorDiv(write.sentMillis(), 500) * 500, _ -> new TreeMap<>())
          .computeIfAbsent(write.region(), _ -> new ArrayList<>())
          .add(write.waitMillis());
    }
    var text = new StringBuilder(failures + " failed");
    waits.forEach(
        (millis, byRegion) -> {
          text.append("\n%6d ms:".formatted(millis));
          byRegion.forEach(
              (region, all) -> {
                all.sort(null);
                text.append(
                    " %s %4d %4d |".formatted(region, all.get(all.size() / 2), all.getLast()));
              });
        });
    return text.toString();
  }

  /** Takes the home, and a pattern for the ids of the nodes to lose. */
  public static void main(String[] words) {
    System.out.println(new OrphanedSites(words[0], id -> id.matches(words[1])));
  }
}
