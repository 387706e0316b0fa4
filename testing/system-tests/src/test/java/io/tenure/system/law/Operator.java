package io.tenure.system.law;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Node;
import io.tenure.testkit.PlantedBug;
import io.tenure.testkit.Program;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Runs {@code ./tenure} against one edge, and keeps what it prints outside the cluster's folder.
 */
record Operator(Path folder, Client edge) {
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  Program begin(String... arguments) {
    var all = new ArrayList<>(List.of(arguments));
    all.add("--url=" + edge.url());
    return Program.tenure(folder.resolve(UUID.randomUUID() + ".log"), all);
  }

  String run(int exitCode, String... arguments) {
    return finish(begin(arguments), exitCode);
  }

  static String finish(Program program, int exitCode) {
    try (program) {
      assertThat(program.awaitExit(PATIENCE)).as(program.output()).isEqualTo(exitCode);
      return program.output();
    }
  }

  JsonNode status() {
    return edge.insist(Call.of("GET", "/v1/admin/status")).value();
  }

  /** Restarts every node from a build with this bug. */
  void plant(PlantedBug bug, Cluster cluster) {
    String jar = Program.repository().resolve("server/target/tenure-server.jar").toString();
    String classPath = bug.compile(Program.repository(), jar, folder) + File.pathSeparator + jar;
    cluster.kill(cluster.nodes());
    cluster.nodes().forEach(node -> node.restartFrom(classPath));
    cluster.nodes().forEach(Node::awaitReady);
  }

  static List<Path> filesOf(List<Node> nodes) {
    return nodes.stream().flatMap(node -> Stream.of(node.data(), node.log())).toList();
  }
}
