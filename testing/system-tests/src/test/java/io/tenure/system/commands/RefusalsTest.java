package io.tenure.system.commands;

import static io.tenure.system.Quillroom.add;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Ports;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands that must not start anything, tried beside a cluster that must not notice. */
@Order(2)
class RefusalsTest {
  @AutoClose private final Cluster cluster = Clusters.start("refusals");
  @AutoClose private final Ports spare = Ports.reserve();
  private final Name counter = Name.fresh("counter");
  private final Node running = cluster.node("a-node-1");
  private Path folder;
  private Path data;

  @BeforeEach
  void makeFolder() {
    folder = Clusters.emptyFolder("refused");
    data = folder.resolve("data");
  }

  @AfterEach
  void assertClusterIsUnharmed() {
    assertThat(cluster.folder().resolve("cluster.json")).exists();
    assertThat(cluster.nodes()).allMatch(Node::isAlive);
    running.client().send(add(counter, 1)).value();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "--rtt=30,80       | --rtt takes 3 round trips",
        "--app=missing.jar | missing.jar: no such file",
        "--app=pom.xml     | pom.xml is not a jar",
        "--hosts=0         | --hosts must be from 1",
        "--port=7400       | --port may be given only once"
      })
  void devGetsABadOption_saysSoAndMakesNothing(String option, String message) {
    assertThat(refusal(dev(data, spare.first(), option))).contains(message).hasLineCount(1);
    assertThat(data).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "status --url=http://127.0.0.1:1 --url=http://127.0.0.1:2 | --url may be given only once",
        "restore none --region=a=b,b=c --region=a=c               | --region a may be given only once",
        "cert init --ca=target/one --ca=target/two                | --ca may be given only once",
        "watch counter/x --count=1 --count=2                      | should be specified only once"
      })
  void anOptionIsRepeated_theCommandRefusesToDropAValue(String command, String message) {
    assertThat(refusal(List.of(command.split(" ")))).contains(message);
  }

  @Test
  void aNodesFlagsOverrideEarlierOnes_itSaysWhich() {
    var arguments = new ArrayList<>(node(Map.of("--config", "key=secret")));
    arguments.addAll(List.of("--config=key=other", "--region=b", "--seeds=nonsense"));

    assertThat(refusal(arguments))
        .contains("--config key was given more than once", "--region was given more than once")
        .doesNotContain("--seeds was given", "secret");
  }

  @Test
  void devFindsAPortInUse_saysSoAndMakesNothing() {
    int port = running.client().url().getPort();

    assertThat(refusal(dev(data, port))).contains("port " + port).hasLineCount(1);
    assertThat(data).doesNotExist();
  }

  @Test
  void devFindsItsFolderInUse_saysSo() {
    assertThat(refusal(dev(cluster.folder(), spare.first()))).contains("in use by another");
  }

  @Test
  void devFindsItsFolderMadeWithAnotherLayout_saysWhichOptionsFit() throws IOException {
    Files.copy(cluster.folder().resolve("dev.layout"), folder.resolve("dev.layout"));

    assertThat(refusal(dev(folder, spare.first(), "--stores=2"))).contains("none of --edges");
  }

  @Test
  void nodeDiesWhileDevStarts_devShowsItsLogAndLeavesNoCluster() {
    String output = refusal(dev(data, spare.first(), "--node-option=--no-such-flag"));

    assertThat(output).contains("during start-up", "--no-such-flag");
    assertThat(data).isDirectoryNotContaining("glob:**/{cluster.json,dev.layout,?-node-1}");
  }

  @Test
  void nodeFindsAPortInUse_saysSo() {
    String taken = running.client().url().getAuthority();

    assertThat(refusal(node(Map.of("--http", taken))))
        .contains(taken, "in use")
        .doesNotContain("\tat ");
  }

  @Test
  void nodeFindsItsFolderInUse_saysSo() {
    var flags = Map.of("--id", running.id(), "--data", running.data().toString());

    assertThat(refusal(node(flags))).contains(running.data().toString(), "in use").hasLineCount(1);
  }

  @Test
  void nodeFindsTheFolderOfAnother_saysWhose() {
    Node other = cluster.node("c-node-1");
    other.kill();

    String output = refusal(node(Map.of("--data", other.data().toString())));

    cluster.restartTheDead();
    assertThat(output).contains(other.id()).hasLineCount(1);
  }

  @Test
  void nodeIsGivenFewerThanThreeRegions_saysSo() {
    String seeds = address(0) + "," + address(2);

    assertThat(refusal(node(Map.of("--seeds", seeds)))).contains("three", "region");
    assertThat(data).doesNotExist();
  }

  /** The node cannot finish starting, because it reads its secret from a pipe that stays empty. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeIsStoppedWhileItStarts_exitsWithZero(boolean isReadingItsFlags) throws Exception {
    Path pipe = folder.resolve("pipe-" + isReadingItsFlags);
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    List<String> arguments =
        isReadingItsFlags
            ? List.of("node", "@" + pipe)
            : node(Map.of("--jwt-secret-file", pipe.toString()));

    try (Program program = Program.tenure(folder.resolve("output.log"), arguments);
        var _ = Files.newOutputStream(pipe)) {
      program.handle().destroy();

      assertThat(program.awaitExit()).as(program.output()).isZero();
    }
  }

  private static List<String> dev(Path data, int port, String... more) {
    return Stream.concat(Stream.of("dev", "--data=" + data, "--port=" + port), Stream.of(more))
        .toList();
  }

  /** The arguments of a node that would start, were it not for the flags given here. */
  private List<String> node(Map<String, String> overrides) {
    var flags = new HashMap<String, String>();
    flags.put("--id", "a-stranger");
    flags.put("--region", "a");
    flags.put("--roles", "edge,store,coordinator");
    flags.put("--data", data.toString());
    flags.put("--listen", address(0));
    flags.put("--http", address(1));
    flags.put("--seeds", String.join(",", address(0), address(2), address(3)));
    flags.putAll(overrides);
    var arguments = new ArrayList<>(List.of("node"));
    flags.forEach((flag, value) -> arguments.add(flag + "=" + value));
    return arguments;
  }

  private String address(int offset) {
    return "127.0.0.1:" + (spare.first() + offset);
  }

  /** Returns what the command said as it failed. */
  private String refusal(List<String> arguments) {
    try (Program program = Program.tenure(folder.resolve("output.log"), arguments)) {
      assertThat(program.awaitExit()).as(program.output()).isNotZero();
      assertThat(ProcessHandle.allProcesses())
          .noneMatch(process -> process.info().commandLine().orElse("").contains(data.toString()));
      return program.output();
    }
  }
}
