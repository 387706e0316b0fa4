package io.tenure.system.law;

import static io.tenure.system.Quillroom.textArguments;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.TestJars;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** An erasure succeeds only if no disk has the text, wherever it may lie. */
@Order(0)
@TestInstance(TestInstance.Lifecycle.PER_METHOD)
class ReceiptsTest {
  private static final String GONE = "Krankenakte-71c4";
  private static final Name ANN = new Name("patient", "ann");

  private final Path folder = Clusters.emptyFolder("receipts-commands");
  private final Path app = TestJars.write(folder.resolve("patient.jar"), Map.of(), Patient.class);

  @AutoClose
  private final Cluster cluster = Clusters.start("receipts", "--regions=a,b,c,d", "--app=" + app);

  private final Operator operator = new Operator(folder, cluster.edge("a"));
  private final Node store = cluster.node("d-node-1");
  private final Path groups = store.data().resolve("groups");
  @TempDir Path elsewhere;

  ReceiptsTest() throws IOException {
    cluster.edge("d").insist(ANN.post("admit", textArguments(GONE)).withKey(Keys.timed())).value();
    Patience.await("the text on " + store).until(() -> !found().isEmpty());
    store.terminate();
    store.awaitEnd();
  }

  @Test
  void aNodeHasGivenUpItsStore_itIsNamedUntilItsFilesAreGone_evenWhileItIsDown()
      throws IOException {
    List<String> command = new ArrayList<>(store.command());
    command.set(command.indexOf("--roles") + 1, "edge,host");
    try (Program _ = Program.start(store.log(), command)) {
      Patience.await(store + " ready").until(store::isReady);
      Patience.await("the warning").until(() -> problems().contains("set aside " + groups));
      assertThat(erase(1)).contains("status names: d-node-1");
    }
    assertThat(erase(1)).contains("until they are back: d-node-1");

    Files.move(groups, elsewhere.resolve("groups"));
    try (Program _ = Program.start(store.log(), command)) {
      Patience.await(store + " ready").until(store::isReady);
      Patience.await("its report").until(this::areAllAlive);
      erase(0);
    }
    assertThat(found()).isEmpty();
  }

  @Test
  void aStoreHasFilesThatNoScrubCovers_eachIsNamed_andACopyThatACrashCutShortIsDeleted()
      throws IOException {
    Path replica =
        found().stream()
            .map(it -> groups.relativize(it).getName(0))
            .filter(it -> Character.isDigit(it.toString().charAt(0)))
            .map(groups::resolve)
            .findFirst()
            .orElseThrow();
    List<Path> strangers =
        List.of(groups.resolve("unclaimed-1"), groups.resolve("999"), replica.resolve("copy"));
    for (Path each : strangers) {
      Files.writeString(Files.createDirectory(each).resolve("rows"), GONE);
    }
    Files.writeString(Files.createDirectory(replica.resolve("before-vouch")).resolve("rows"), GONE);
    cluster.restartTheDead();

    assertThat(erase(1)).contains("status names: d-node-1");
    assertThat(problems()).contains(strangers.stream().map(Path::toString).toList());

    for (Path each : strangers) {
      Files.move(each, elsewhere.resolve(each.getFileName()));
    }
    erase(0);
    assertThat(found()).isEmpty();
  }

  private String erase(int exitCode) {
    return operator.run(exitCode, "erase", "patient/ann", "--id=the-only-one");
  }

  private boolean areAllAlive() {
    return operator.status().get("nodes").valueStream().allMatch(it -> it.get("alive").asBoolean());
  }

  private String problems() {
    return operator.status().get("problems").toString();
  }

  private List<Path> found() {
    return TextSearch.filesWith(GONE, List.of(store.data()));
  }
}
