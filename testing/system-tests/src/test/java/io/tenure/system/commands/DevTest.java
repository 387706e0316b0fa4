package io.tenure.system.commands;

import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.assertJson;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Json;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Ports;
import io.tenure.testkit.Program;
import io.tenure.testkit.Signals;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

@Order(2)
class DevTest {
  @Test
  void devIsStoppedAndStartedOnOtherPorts_stopsEveryNodeAndCarriesOn_evenWithAnEmptiedFolder() {
    Name counter = Name.fresh("counter");
    try (Cluster first = Clusters.start("dev-twice")) {
      first.edge("a").send(add(counter, 5)).value();
      List<String> deploy =
          List.of(
              "deploy",
              "examples/quillroom/target/quillroom.jar",
              "--url=" + first.edge("a").url());
      try (Program command = Program.tenure(first.folder().resolve("deploy.log"), deploy)) {
        assertThat(command.awaitExit()).isZero();
      }
      first.node("b-node-1").freeze();

      Signals.send("TERM", first.dev().handle());

      assertThat(first.dev().awaitExit()).isZero();
      assertThat(first.nodes()).noneMatch(Node::isAlive);
      first.node("c-node-1").wipe();
      // The first cluster still reserves its ports, so the second gets others.
      try (Cluster second = Clusters.startIn(first.folder())) {
        assertThat(second.edge("a")).isNotEqualTo(first.edge("a"));
        assertJson(second.edge("c").send(add(counter, 1)).value(), "6");
        Patience.await("the remark on the deployed code")
            .until(() -> second.dev().output().contains("this cluster runs deployment 1"));
      }
    }
  }

  @Test
  void devRunsInAShellsBackground_describesItsNodesOutlivesOneAndStopsOnSigint()
      throws IOException {
    Path folder = Clusters.emptyFolder("dev-background");
    Path clusterFile = folder.resolve("cluster.json");
    String script = "./tenure dev --data \"$0\" --port $1 --rtt 1,2,3 & wait $!";
    try (Ports ports = Ports.reserve();
        Program shell =
            Program.start(
                folder.resolve("dev.log"),
                List.of("sh", "-c", script, folder.toString(), Integer.toString(ports.first())))) {
      Patience.await("the summary")
          .until(() -> shell.output().contains("curl") || !shell.isAlive());
      ProcessHandle dev = shell.handle().children().findFirst().orElseThrow();
      List<ProcessHandle> jvms = dev.children().toList();

      JsonNode cluster = Json.parse(Files.readString(clusterFile));
      assertJson(cluster.get("rtt"), "{\"a-b\": 1, \"a-c\": 2, \"b-c\": 3}");
      assertThat(cluster.at("/nodes/0/url").stringValue())
          .isEqualTo("http://127.0.0.1:" + ports.first());
      assertThat(cluster.findValuesAsString("region")).containsExactly("a", "b", "c");
      assertThat(cluster.findValuesAsString("data"))
          .hasSize(3)
          .allMatch(data -> data.startsWith(folder + "/"));
      assertThat(cluster.findValues("pid"))
          .map(JsonNode::longValue)
          .containsExactlyInAnyOrderElementsOf(jvms.stream().map(ProcessHandle::pid).toList());

      String example =
          shell.output().lines().filter(line -> line.contains("curl")).findFirst().orElseThrow();
      try (Program curl =
          Program.start(
              folder.resolve("curl.log"), List.of("sh", "-c", example + " -sS --noproxy '*'"))) {
        curl.awaitExit();
        assertThat(curl.output()).isEqualToIgnoringWhitespace("1");
      }

      Signals.kill(jvms.subList(0, 1));
      Patience.await("the notice").until(() -> shell.output().contains("exited with status 137"));
      Signals.send("INT", dev);

      assertThat(shell.awaitExit()).isZero();
      assertThat(jvms).isNotEmpty().noneMatch(Signals::isRunning);
    }
  }
}
