package io.tenure.system.backup;

import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.totalOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Json;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import io.tenure.testkit.Signals;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Backups and restores that overlap with others, or come twice. */
@Order(3)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OverlapTest {
  private static final String S3_PLACE = S3Server.BUCKET + "/tuesday";

  private final Path work = Clusters.emptyFolder("overlap-commands");
  private final Name counter = Name.fresh("counter");
  @AutoClose private final S3Server s3 = new S3Server();

  @AutoClose
  private final Cluster standby =
      Clusters.startIn(Clusters.emptyFolder("overlap-standby"), "--await-restore");

  @AutoClose private final Cluster old = Clusters.startIn(Clusters.emptyFolder("overlap-old"));

  private int commands;

  OverlapTest() throws IOException {}

  @Test
  @Order(1)
  void twoBackupsGoToOnePlace_theOneThatEndsLastIsRefusedAndLeavesNothing() throws IOException {
    Path folder = work.resolve("tuesday");
    // At their rate, the slow backups take ten seconds over this, so they can be paused in time.
    Name board = Name.fresh("board");
    for (String id : List.of("p", "q", "r", "s", "t")) {
      String shape = Json.object().put("id", id).put("shape", "x".repeat(600_000)).toString();
      old.edge("a").insist(board.post("put", shape).withKey(id)).value();
    }
    try (Program toFolder = startAndPause(folder.toString());
        Program toS3 = startAndPause(S3_PLACE)) {
      old.edge("a").insist(add(counter, 2).withKey("add")).value();
      succeed(old, "backup", folder.toString());
      succeed(old, "backup", S3_PLACE);

      Signals.send("CONT", toFolder.handle());
      Signals.send("CONT", toS3.handle());
      for (Program slow : List.of(toFolder, toS3)) {
        assertThat(slow.awaitExit()).as(slow.output()).isOne();
        assertThat(slow.output()).contains("another backup has taken this place");
      }
    }
    for (Path place : List.of(folder, s3.files().resolve("tuesday"))) {
      try (Stream<Path> files = Files.walk(place)) {
        assertThat(
                files.filter(it -> it.toString().endsWith(".gz")).map(Path::getParent).distinct())
            .hasSize(1);
      }
    }
  }

  @Test
  @Order(2)
  void standbyWasFoundedEarly_itsEpochsOutrankThoseOfAnyClusterBeforeItsRestore() {
    long floorOfThisSecond = Instant.now().getEpochSecond() * 1_000_000;

    assertThat(succeed(standby, "restore", S3_PLACE, "--replace")).contains("Restored.");

    assertThat(totalOf(counter, standby.edge("a"))).isEqualTo(2);
    assertThat(standby.edge("a").insist(add(counter, 1).withKey("new")).epoch())
        .isGreaterThan(floorOfThisSecond);
  }

  @Test
  @Order(3)
  void restoreIsRunAgainAfterTheClusterHasServed_itSaysThatItChangedNothing() {
    assertThat(succeed(standby, "restore", S3_PLACE, "--replace"))
        .contains("Nothing was changed")
        .doesNotContain("Restored");
    assertThat(totalOf(counter, standby.edge("a"))).isEqualTo(3);
  }

  private Program startAndPause(String place) {
    Program backup = command(old, "backup", place, "--rate=0.5");
    Patience.await("the snapshots")
        .failFast(() -> !backup.isAlive())
        .until(backup::output, output -> output.contains("Took snapshots"));
    Signals.send("STOP", backup.handle());
    return backup;
  }

  private String succeed(Cluster cluster, String... arguments) {
    try (Program program = command(cluster, arguments)) {
      assertThat(program.awaitExit()).as(program.output()).isZero();
      return program.output();
    }
  }

  private Program command(Cluster cluster, String... arguments) {
    var command = new ArrayList<>(List.of("env"));
    command.addAll(s3.environment(S3Server.SECRET));
    command.add(Program.repository().resolve("tenure").toString());
    command.addAll(List.of(arguments));
    command.add("--url=" + cluster.edge("a").url());
    return Program.start(work.resolve("command-" + ++commands + ".log"), command);
  }
}
