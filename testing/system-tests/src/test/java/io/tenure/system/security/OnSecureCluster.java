package io.tenure.system.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.Newcomer;
import io.tenure.system.TestJars;
import io.tenure.system.apps.Glutton;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.annotation.Inherited;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.parallel.ResourceLock;

/** Tests that take turns on one cluster with security on, which lasts until the JVM exits. */
@OnSecureCluster.StartsEarly
@ResourceLock("the secure cluster")
abstract class OnSecureCluster {
  /**
   * Their turns add up to minutes, so they begin right after the tests of failovers. Subclasses do
   * not inherit a plain {@link Order}.
   */
  @Inherited
  @Retention(RetentionPolicy.RUNTIME)
  @Order(1)
  @interface StartsEarly {}

  static final TraceCollector COLLECTOR = new TraceCollector();
  static final Cluster CLUSTER = start();
  static final Path CREDENTIALS = CLUSTER.folder().resolve("security");
  static final Node MODEL = CLUSTER.node("a-node-1");

  /** The one that the nodes trust at present. */
  static Path authority = CREDENTIALS.resolve("ca");

  private static Cluster start() {
    Path folder = Clusters.emptyFolder("secure");
    try {
      Path app = TestJars.write(folder.resolve("diary.jar"), Map.of(), Diary.class, Glutton.class);
      Cluster cluster =
          Clusters.startIn(
              folder,
              "--secure",
              "--node-option=--log-format=json",
              "--node-option=--otlp-endpoint=" + COLLECTOR.url(),
              "--node-option=--otlp-header=" + TraceCollector.HEADER + "=" + TraceCollector.KEY,
              "--app=" + app,
              "--app=examples/quillroom/target/quillroom.jar");
      Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
      return cluster;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** It has the model's certificate until it is given another. */
  static Newcomer newEdge(String id) {
    return new Newcomer("secure-" + id, MODEL).with("--id", id).with("--roles", "edge");
  }

  static Newcomer newCertifiedEdge(String id) {
    return newEdge(id).with("--tls-dir", issue(authority, id, "a", "edge").toString());
  }

  static void awaitReady(Newcomer node) {
    Patience.await("the newcomer ready")
        .ignoreException(UncheckedIOException.class)
        .until(() -> node.client().get("/readyz").isOk());
  }

  static String refusal(Newcomer node) {
    try (Program program = node.start()) {
      assertThat(program.awaitExit()).isNotZero();
      return program.output();
    }
  }

  static Path issue(Path issuer, String id, String region, String roles, String... more) {
    Path out = CREDENTIALS.resolve(id);
    Stream<String> usual =
        Stream.of(
            "cert",
            "issue",
            "--ca=" + issuer,
            "--id=" + id,
            "--region=" + region,
            "--roles=" + roles,
            "--out=" + out);
    tenure(Stream.concat(usual, Stream.of(more)).toArray(String[]::new));
    return out;
  }

  /** Runs a command that must succeed, and returns its output. */
  static String tenure(String... arguments) {
    try (Program program =
        Program.tenure(CLUSTER.folder().resolve("commands.log"), List.of(arguments))) {
      assertThat(program.awaitExit()).as(program.output()).isZero();
      return program.output();
    }
  }
}
