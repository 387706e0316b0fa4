package io.tenure.dev;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * How the roles are spread over the processes of each region.
 *
 * @param separate false for one process per region with every role, when the counts are all 1
 * @param coordinatorsApart false if each region's first store is its coordinator too
 * @param sites how many {@link DevSites} there are, in all
 * @param regions the first three have the coordinators
 */
record Layout(
    boolean separate,
    int edges,
    int hosts,
    int stores,
    boolean coordinatorsApart,
    int sites,
    List<String> regions) {
  static final List<String> USUAL_REGIONS = List.of("a", "b", "c");
  static final Layout COMBINED = new Layout(false, 1, 1, 1, false, 0, USUAL_REGIONS);

  private static final int COORDINATORS = 3;

  /** A node takes two ports, and all of them lie within 999 of the first. */
  private static final int MOST_NODES = 500;

  private static final int LAST_PORT = 65_535;

  /** The counts are per region, and null where the user gave none. */
  static Layout of(Integer edges, Integer hosts, Integer stores) throws CannotStart {
    if (edges == null && hosts == null && stores == null) {
      return COMBINED;
    }
    var layout =
        new Layout(
            true,
            count("--edges", edges),
            count("--hosts", hosts),
            count("--stores", stores),
            false,
            0,
            USUAL_REGIONS);
    return layout.checked();
  }

  private Layout checked() throws CannotStart {
    if (nodeCount() > MOST_NODES) {
      throw new CannotStart(
          "that makes %d nodes, and there are ports for %d".formatted(nodeCount(), MOST_NODES));
    }
    return this;
  }

  Layout withSites(int count) throws CannotStart {
    if (count < 0 || count > MOST_NODES) {
      throw new CannotStart("--sites must be from 0 to %d, not %d".formatted(MOST_NODES, count));
    }
    return new Layout(separate, edges, hosts, stores, coordinatorsApart, count, regions).checked();
  }

  Layout withRegions(List<String> names) throws CannotStart {
    if (names.size() < COORDINATORS
        || Set.copyOf(names).size() < names.size()
        || !names.stream()
            .allMatch(it -> it.matches("[a-z][a-z0-9]{0,31}") && !DevSites.isSite(it))) {
      throw new CannotStart(
          "--regions takes three or more different names of small letters and digits, like"
              + " a,b,c,d. Names like s1 are those of sites");
    }
    return new Layout(separate, edges, hosts, stores, coordinatorsApart, sites, List.copyOf(names))
        .checked();
  }

  Layout withCoordinatorsApart() {
    return new Layout(true, edges, hosts, stores, true, sites, regions);
  }

  private static int count(String option, Integer given) throws CannotStart {
    if (given != null && (given < 1 || given > MOST_NODES)) {
      throw new CannotStart("%s must be from 1 to %d, not %d".formatted(option, MOST_NODES, given));
    }
    return given == null ? 1 : given;
  }

  int nodeCount() {
    int withoutCoordinator = coordinatorsApart ? regions.size() - COORDINATORS : 0;
    return regions.size() * posts().size() - withoutCoordinator + sites;
  }

  /**
   * The regions' nodes, edges first, and then the sites'. Their HTTP ports count up from the first,
   * and the others follow.
   */
  List<DevNode> nodes(int firstPort) throws CannotStart {
    int highestFirstPort = LAST_PORT + 1 - 2 * nodeCount();
    if (firstPort < 1 || firstPort > highestFirstPort) {
      throw new CannotStart(
          "--port must be from 1 to %d, not %d".formatted(highestFirstPort, firstPort));
    }
    var nodes = new ArrayList<DevNode>();
    for (Post post : posts()) {
      for (String region : regions) {
        int port = firstPort + nodes.size();
        String id = region + "-" + post.name();
        boolean hasCoordinator = regions.indexOf(region) < COORDINATORS;
        List<String> roles =
            post.roles().stream()
                .filter(it -> hasCoordinator || !it.equals("coordinator"))
                .toList();
        if (!roles.isEmpty()) {
          nodes.add(new DevNode(id, region, roles, port, port + nodeCount()));
        }
      }
    }
    for (String site : DevSites.names(sites)) {
      int port = firstPort + nodes.size();
      nodes.add(new DevNode(site + "-edge-1", site, List.of("edge"), port, port + nodeCount()));
    }
    return nodes;
  }

  /** A process that every region has. */
  private record Post(String name, List<String> roles) {}

  private List<Post> posts() {
    if (!separate) {
      return List.of(new Post("node-1", List.of("edge", "host", "store", "coordinator")));
    }
    var posts = new ArrayList<Post>();
    for (int number = 1; number <= edges; number++) {
      posts.add(new Post("edge-" + number, List.of("edge")));
    }
    for (int number = 1; number <= hosts; number++) {
      posts.add(new Post("host-" + number, List.of("host")));
    }
    posts.add(
        new Post(
            "store-1", coordinatorsApart ? List.of("store") : List.of("store", "coordinator")));
    for (int number = 2; number <= stores; number++) {
      posts.add(new Post("store-" + number, List.of("store")));
    }
    if (coordinatorsApart) {
      posts.add(new Post("coordinator-1", List.of("coordinator")));
    }
    return posts;
  }

  /**
   * Names the nodes that keep state, as the options that give them. Edges and hosts keep none, so a
   * data folder suits any layout that agrees on this.
   */
  String storeOptions() {
    String apart = coordinatorsApart ? " --coordinators-apart" : "";
    String where =
        regions.equals(USUAL_REGIONS) ? "" : "--regions " + String.join(",", regions) + " and ";
    return where
        + (separate ? "--stores " + stores + apart : "none of --edges, --hosts and --stores");
  }
}
