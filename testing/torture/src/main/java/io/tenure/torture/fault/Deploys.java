package io.tenure.torture.fault;

import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Program;
import io.tenure.testkit.Reply;
import io.tenure.torture.cluster.Cluster;
import io.tenure.torture.cluster.Node;
import io.tenure.torture.cluster.Role;
import io.tenure.torture.history.Promise;
import io.tenure.torture.load.Crew;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.spi.ToolProvider;

/**
 * Deploys the cluster's own jars again and again, each time with one more that holds a higher
 * version number. From the first deploy to the end of the run, it asks objects for that number.
 */
final class Deploys {
  private static final String SOURCE =
      """
      public class Edition extends io.tenure.api.DurableObject {
        public int touch() {
          emit(VERSION);
          return VERSION;
        }

        @io.tenure.api.ReadOnly
        public int get() {
          return VERSION;
        }
      }
      """;

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  private final Stage stage;
  private final Cluster cluster;
  private volatile int inForce;

  Deploys(Stage stage, Cluster cluster) {
    this.stage = stage;
    this.cluster = cluster;
  }

  /** Goes through an edge that is not among the victims. */
  void deployNext(List<Node> victims) throws IOException {
    int version = inForce + 1;
    Node edge =
        stage.anyOf(cluster.allBut(victims).stream().filter(node -> node.is(Role.EDGE)).toList());
    Path jar = build(version);
    stage.recorder().note("deploy version %d through %s".formatted(version, edge));
    boolean isDone =
        edge.operate(
            "deploy",
            cluster.quillroom(),
            "examples/mill/target/mill.jar",
            jar.toString(),
            "--key=" + cluster.deployKey(),
            "--timeout=70s");
    if (!stage
        .recorder()
        .observe(Promise.CONTRACT, isDone, "version %d is deployed".formatted(version))) {
      throw new Stage.Stuck();
    }
    inForce = version;
    stage.recorder().note("  version %d is in force".formatted(version));
  }

  private Path build(int version) throws IOException {
    Path folder = Files.createDirectories(cluster.deployKey().resolveSibling("edition-" + version));
    Path source =
        Files.writeString(
            folder.resolve("Edition.java"), SOURCE.replace("VERSION", Integer.toString(version)));
    Path jar = folder.resolve("edition.jar");
    run(
        "javac",
        "-proc:none",
        "-cp",
        Program.repository().resolve("server/target/tenure-server.jar").toString(),
        source.toString());
    run("jar", "cf", jar.toString(), "-C", folder.toString(), "Edition.class");
    return jar;
  }

  private static void run(String tool, String... arguments) throws IOException {
    if (ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, arguments) != 0) {
      throw new IOException(tool + " failed");
    }
  }

  /** Calls come one after another, so each must see at least the version that the last one saw. */
  void watchVersions(Crew crew) {
    Map<String, Integer> seen = new HashMap<>();
    var random = new SplittableRandom(0);
    while (crew.rest(20)) {
      int promised = inForce;
      if (promised > 0) {
        List<Node> edges = cluster.with(Role.EDGE);
        String home = Cluster.REGIONS.get(random.nextInt(Cluster.REGIONS.size()));
        String method = seen.containsKey(home) && random.nextInt(4) > 0 ? "get" : "touch";
        Call call =
            Call.of("POST", "/v1/objects/edition/%s/%s".formatted(home, method)).withHome(home);
        versionFrom(edges.get(random.nextInt(edges.size())), call)
            .ifPresent(
                version -> {
                  int least = Math.max(promised, seen.getOrDefault(home, 0));
                  if (!version.equals(seen.put(home, version)) || version < least) {
                    stage
                        .recorder()
                        .observe(
                            Promise.CONTRACT,
                            version >= least,
                            "edition/%s runs version %d or later, namely %d"
                                .formatted(home, least, version));
                  }
                });
      }
    }
  }

  private static Optional<Integer> versionFrom(Node edge, Call call) {
    try {
      Reply reply = new Client(edge.url()).send(call, CALL_TIMEOUT);
      if (reply.isOk()) {
        return Optional.of(reply.value().intValue());
      }
      // The jars that hosts start with lack the type.
      return reply.status() == 404 ? Optional.of(0) : Optional.empty();
    } catch (UncheckedIOException _) {
      return Optional.empty();
    }
  }
}
