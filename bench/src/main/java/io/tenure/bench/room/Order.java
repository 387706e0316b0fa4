package io.tenure.bench.room;

import io.tenure.bench.scenario.Site;
import io.tenure.bench.workload.Settings;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What a child process is to do: play every {@code children}-th listener, from {@code child}. The
 * floors are by the writer's region, then the listener's. An edge at a site adds its round trip in
 * {@code siteMillis}, which is laid out as {@code edges} is.
 */
record Order(
    Map<String, String> settings,
    String room,
    String home,
    List<List<URI>> edges,
    List<List<Integer>> siteMillis,
    List<List<Long>> floorNanos,
    long seed,
    int child,
    int children) {

  static Order of(Settings settings, String room, Site site, long seed, int child, int children) {
    List<List<Long>> floors =
        IntStream.range(0, site.regions()).mapToObj(writer -> floorsFrom(writer, site)).toList();
    String home = site.geography().name(Script.HOME);
    List<List<Integer>> siteMillis =
        site.edges().stream()
            .map(edges -> edges.stream().map(site.geography()::siteMillis).toList())
            .toList();
    return new Order(
        settings.values(), room, home, site.edges(), siteMillis, floors, seed, child, children);
  }

  private static List<Long> floorsFrom(int writer, Site site) {
    return IntStream.range(0, site.regions())
        .mapToObj(listener -> site.geography().deliveryFloorNanos(writer, Script.HOME, listener))
        .toList();
  }
}
