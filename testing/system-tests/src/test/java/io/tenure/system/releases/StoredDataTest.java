package io.tenure.system.releases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.tenure.system.Clusters;
import io.tenure.system.NodeJs;
import io.tenure.testkit.Call;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Ports;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The sets in testing/old-releases, whose README says what they hold. */
@Execution(CONCURRENT)
class StoredDataTest {
  static Stream<String> releases() {
    return Arrays.stream(Release.values()).map(Release::commit);
  }

  static Stream<String> releasesWithBackups() {
    return releases().filter(set -> Release.ofSet(set).has(Release.MESSAGES));
  }

  static Stream<String> releasesWithArchives() {
    return releases().filter(set -> Release.ofSet(set).has(Release.ARCHIVES));
  }

  @ParameterizedTest
  @MethodSource("releases")
  @ValueSource(strings = "02eea3b8-stopped")
  void nodesStartOnOldFolders_allIsThereAndEveryPieceOfWorkIsDoneOnce(String set)
      throws IOException {
    try (Ports ports = Ports.reserve();
        ThreeNodes cluster = unpack(set, "data", ports)) {
      cluster.start();
      judge(cluster, Stories.read(fileOf(set, "data.json.gz")));
      if (Release.ofSet(set).has(Release.ARCHIVES)) {
        String archive = cluster.archive().toString();
        cluster.run("restore", archive, "--verify-only", "--at=" + Instant.now());
        cluster.run("restore", archive, "--verify-only", momentOf(cluster));
        cluster.run("restore", archive, "--verify-only");
      }
    }
  }

  @ParameterizedTest
  @MethodSource("releasesWithBackups")
  void anOldBackupIsRestored_allIsThereAndEveryPieceOfWorkIsDoneOnce(String set)
      throws IOException {
    try (Ports ports = Ports.reserve();
        ThreeNodes cluster = unpack(set, "backup", ports)) {
      restore(cluster, () -> {});
      judge(cluster, Stories.read(fileOf(set, "backup.json.gz")));
    }
  }

  /** Its moment lies just before the backup, so the same answers are right. */
  @ParameterizedTest
  @MethodSource("releasesWithArchives")
  void aMomentOfAnOldArchiveIsRestored_allIsThereAndEveryPieceOfWorkIsDoneOnce(String set)
      throws IOException {
    try (Ports ports = Ports.reserve();
        ThreeNodes cluster = unpack(set, "archive", ports)) {
      cluster.start("--await-restore");
      cluster.await("/healthz");
      cluster.run("restore", cluster.archive().toString(), momentOf(cluster), "--replace");
      judge(cluster, Stories.read(fileOf(set, "backup.json.gz")));
    }
  }

  private static String momentOf(ThreeNodes cluster) throws IOException {
    return "--at=" + Files.readString(cluster.folder().resolve("moment"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"0476bc1", "02eea3b8"})
  void oneNodeIsUpgradedAlone_itLeavesItsFolderToTheOldRelease(String set) throws IOException {
    try (Ports ports = Ports.reserve();
        ThreeNodes cluster = unpack(set, "data", ports)) {
      Path data = cluster.folder().resolve("data/a");
      Map<Path, Integer> before = lastingFilesIn(data);

      cluster.startNode("a", "", List.of());
      Patience.await("the map's replica to wait for its peers; see " + cluster.folder())
          .ignoreException(UncheckedIOException.class)
          .until(
              () -> cluster.edge("a").get("/readyz").body(),
              why -> why.contains("To go back") && why.contains("group 0"));
      cluster.kill();

      assertThat(before).containsKeys(Path.of("identity"), Path.of("map"));
      assertThat(lastingFilesIn(data)).containsExactlyInAnyOrderEntriesOf(before);
    }
  }

  /**
   * A hash of each file, but for those that any start writes and every release takes or ignores.
   */
  private static Map<Path, Integer> lastingFilesIn(Path data) throws IOException {
    Map<Path, Integer> hashes = new HashMap<>();
    try (Stream<Path> files = Files.walk(data)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (!data.relativize(file)
            .toString()
            .matches("groups/(0/table/.*|cluster)|deaths|stalls.log.*")) {
          hashes.put(data.relativize(file), Arrays.hashCode(Files.readAllBytes(file)));
        }
      }
    }
    return hashes;
  }

  /** The turns that passed the time wait until the deploy. */
  @Test
  void halfDoneCallsAreNamedAfterTheUpgrade_eachFinishesWithItsFirstPayment() throws IOException {
    String set = Release.CHAINED_KEYS.commit();
    try (Ports ports = Ports.reserve();
        ThreeNodes cluster = unpack(set, "data", ports)) {
      cluster.start();
      deployNamedCalls(cluster);
      judge(cluster, Stories.read(fileOf(set, "data.json.gz")).ofDebtorsOnceNamed());
    }
  }

  /** The hold keeps the turns that passed no time from finishing under their old keys first. */
  @Test
  void halfDoneCallsAreNamedDuringARestore_eachFinishesWithItsFirstPayment() throws IOException {
    String set = Release.CHAINED_KEYS.commit();
    try (Ports ports = Ports.reserve();
        ThreeNodes cluster = unpack(set, "backup", ports)) {
      restore(cluster, () -> deployNamedCalls(cluster));
      judge(cluster, Stories.read(fileOf(set, "backup.json.gz")).ofDebtorsOnceNamed());
    }
  }

  /** An old backup with unfinished independent calls is refused with --replace. */
  private static void restore(ThreeNodes cluster, Runnable whileHeld) {
    String backup = cluster.folder().resolve("backup").toString();
    cluster.start("--await-restore");
    cluster.await("/healthz");
    cluster.run("restore", backup, "--hold");
    whileHeld.run();
    cluster.run("restore", backup, "--release");
  }

  private static void deployNamedCalls(ThreeNodes cluster) {
    String jar = cluster.folder().resolve("named.jar").toString();
    execute(cluster.folder(), "testing/old-releases/compile", "named", ".", jar);
    cluster.await("/readyz");
    cluster.run("deploy", jar, "--without=basket");
  }

  /**
   * The restart shows that what was converted is durable, and that no work is left to run again.
   */
  private static void judge(ThreeNodes cluster, Stories stories) {
    cluster.await("/readyz");
    stories.require(cluster, /* isAfterRestart= */ false);

    cluster.kill();
    cluster.start();
    cluster.await("/readyz");
    Patience.await("a status without problems")
        .until(
            () ->
                cluster
                    .edge("a")
                    .insist(Call.of("GET", "/v1/admin/status"))
                    .value()
                    .required("problems"),
            problems -> problems.isEmpty());
    stories.require(cluster, /* isAfterRestart= */ true);
  }

  private static Path fileOf(String set, String name) {
    return Program.repository().resolve("testing/old-releases/sets").resolve(set, name);
  }

  /** Leaves out the other part, so that a restore begins with empty folders. */
  private static ThreeNodes unpack(String set, String part, Ports ports) {
    Release release = Release.ofSet(set);
    if (release.has(Release.DEPLOYS)) {
      NodeJs.requireTool("Node", "command -v node");
    }
    Path folder = Clusters.emptyFolder("stored-" + set + "-" + part);
    String archive = fileOf(set, "stored.tar.xz").toString();
    String otherPart = part.equals("data") ? "./backup" : "./data";
    execute(folder, "tar", "-xJf", archive, "-C", folder.toString(), "--exclude=" + otherPart);
    return new ThreeNodes(Program.repository(), folder, release, ports.first());
  }

  private static void execute(Path folder, String... command) {
    try (Program program = Program.start(folder.resolve("commands.log"), List.of(command))) {
      assertThat(program.awaitExit()).as(program::output).isZero();
    }
  }
}
