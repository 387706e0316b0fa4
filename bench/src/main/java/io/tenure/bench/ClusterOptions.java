package io.tenure.bench;

import io.tenure.bench.drive.Credentials;
import io.tenure.bench.workload.Geography;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The options that say which cluster to drive, and from where. */
final class ClusterOptions {
  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      description = "The cluster.json of a running ./tenure dev, or its folder.")
  Path file;

  @Option(names = "--edge", paramLabel = "REGION=URL", description = "An edge. Repeat it for more.")
  List<String> edges = new ArrayList<>();

  // Gives each run a new cluster, so that runs can be compared. Off because the cluster may be one
  // that is already running. Give it on a single machine. Its gain was not measured, and no journal
  // entry treats it; journal/baseline.md shows it in use.
  @Option(
      names = "--dev",
      paramLabel = "OPTIONS",
      description = "Starts ./tenure dev with these options for this run, in a new folder.")
  String devOptions;

  // Keeps the servers off the generator's cores. Off because the right cores depend on the machine.
  // Give it for any figure that you publish. Its gain was not measured, and no journal entry treats
  // it; journal/baseline.md shows it in use.
  @Option(
      names = "--dev-cores",
      paramLabel = "LIST",
      description = "Pins that cluster to cores, like 0-23.")
  String devCores;

  // Lets one generator drive two versions, so that their figures differ by the servers alone. Off
  // because it needs a second checkout. Give it to compare versions. See journal/whose-time.md.
  @Option(
      names = "--dev-checkout",
      paramLabel = "DIR",
      description = "Starts that cluster from another checkout, such as an older release's.")
  Path devCheckout;

  // Takes the distance out of each wait, leaving the cluster's own share. Off because a
  // cluster.json already has it. Give it with --edge, if the regions are apart. Not measured, and
  // no journal entry treats it.
  @Option(
      names = "--rtt",
      paramLabel = "MILLIS",
      description =
          "Round trips between regions, for the floors: 30,80,150 or a-b=30,a-c=80,b-c=150."
              + " Default: as in cluster.json, or none.")
  String roundTrips;

  // Lets each generator sit beside its own edges. Off because on one machine a generator can play
  // all regions. Give it on real machines. Its gain was not measured. No journal entry treats the
  // option; journal/many-generators.md describes such runs.
  @Option(
      names = "--region",
      paramLabel = "REGION",
      description = "Plays only the clients of this region.")
  String region;

  /** The checkout whose {@code ./tenure dev} is to run. */
  Path devRoot(Path own) {
    return devCheckout == null ? own : devCheckout.toAbsolutePath().normalize();
  }

  void requireOneSource() {
    if ((file == null ? 0 : 1) + (edges.isEmpty() ? 0 : 1) + (devOptions == null ? 0 : 1) != 1) {
      throw new IllegalArgumentException(
          "name the cluster with one of --cluster, --edge and --dev");
    }
  }

  /** {@code description} is a cluster.json, or null if the edges are named one by one. */
  Cluster resolve(Path description) {
    JsonNode json = description == null ? JsonMapper.shared().missingNode() : read(description);
    json.optional("security").ifPresentOrElse(ClusterOptions::useCredentials, Credentials::current);
    Set<String> regions = new TreeSet<>();
    Map<String, List<URI>> urls = new TreeMap<>();
    List<Cluster.Node> nodes = json.path("nodes").valueStream().map(ClusterOptions::node).toList();
    Map<String, List<URI>> sitesByRegion = new TreeMap<>();
    Map<URI, Integer> siteMillis = new HashMap<>();
    for (JsonNode entry : json.path("nodes")) {
      Cluster.Node node = node(entry);
      JsonNode site = entry.path("site");
      String beside = site.isMissingNode() ? node.region() : site.required("nearest").asString();
      regions.add(beside);
      if (node.roles().contains("edge")) {
        addEdge(site.isMissingNode() ? urls : sitesByRegion, beside + "=" + node.url());
      }
      if (!site.isMissingNode()) {
        siteMillis.put(node.url(), site.required("rtt").asInt());
      }
    }
    // A region that has sites gets all its clients through them.
    urls.putAll(sitesByRegion);
    edges.forEach(edge -> addEdge(urls, edge));
    regions.addAll(urls.keySet());
    Set<String> clientRegions = region == null ? urls.keySet() : Set.of(region);
    if (urls.isEmpty() || !urls.keySet().containsAll(clientRegions)) {
      throw new IllegalArgumentException("there is no edge for the clients to use");
    }
    String trips = roundTrips == null ? roundTripsIn(json) : roundTrips;
    return new Cluster(
        urls, clientRegions, Geography.of(regions, trips).withSites(siteMillis), trips, nodes);
  }

  private static void useCredentials(JsonNode security) {
    Credentials.use(
        security.required("ca").asString(),
        security.required("token").asString(),
        security.required("adminToken").asString());
  }

  private static Cluster.Node node(JsonNode json) {
    String url = json.required("url").asString();
    // A process id means something only on its own machine.
    boolean local = url.matches("https?://(127\\.|localhost|\\[::1]).*");
    return new Cluster.Node(
        json.required("id").asString(),
        json.required("region").asString(),
        json.required("roles").valueStream().map(JsonNode::asString).toList(),
        URI.create(url),
        local ? json.path("pid").asLong(0) : 0,
        Path.of(json.path("data").asString("")));
  }

  private static JsonNode read(Path path) {
    Path json = Files.isDirectory(path) ? path.resolve("cluster.json") : path;
    if (!Files.isRegularFile(json)) {
      throw new IllegalArgumentException(json + " does not exist: is the cluster running?");
    }
    return JsonMapper.shared().readTree(json);
  }

  private static void addEdge(Map<String, List<URI>> urls, String edge) {
    String[] halves = edge.split("=", 2);
    if (!edge.matches("[^=]+=https?://.+") || URI.create(halves[1]).getHost() == null) {
      throw new IllegalArgumentException("'%s' is not like a=http://HOST:PORT".formatted(edge));
    }
    urls.computeIfAbsent(halves[0], _ -> new ArrayList<>()).add(URI.create(halves[1]));
  }

  private static String roundTripsIn(JsonNode json) {
    return json.path("rtt")
        .propertyStream()
        .map(pair -> pair.getKey() + "=" + pair.getValue().asString())
        .collect(Collectors.joining(","));
  }
}
