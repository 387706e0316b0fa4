package io.tenure.system.backup;

import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.totalOf;
import static io.tenure.system.backup.Commands.urlOf;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** A copy is filled from a live cluster's archive, and then both go their own ways. */
@Order(3)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DivergedCopyTest {
  private final Path work = Clusters.emptyFolder("diverged-commands");
  private final Commands tenure = new Commands(work, List.of());
  @AutoClose private final Cluster live = Clusters.start("diverged-live");
  @AutoClose private final Cluster copy = Clusters.start("diverged-copy", "--await-restore");
  private final Path archive = live.folder().resolve("archive");
  private final Name secret = new Name("counter", "secret");
  private final Name reused = new Name("counter", "reused");

  @BeforeAll
  void eraseANameAndUseItAfresh() {
    addTo(reused, live);
    eraseReusedName(live);
    addTo(reused, live);
  }

  @Test
  @Order(1)
  void theLatestMomentIsRestoredTwice_theSecondRunMeansTheFirstsMoment() {
    addTo(secret, live);
    tenure.succeed("restore", archive, "--verify-only", "--at=" + Instant.now());
    tenure.succeed("restore", archive, "--at=latest", "--hold", urlOf(copy));
    addTo(secret, live);

    assertThat(tenure.succeed("restore", archive, "--at=latest", "--hold", urlOf(copy)))
        .contains("Nothing was changed");
    assertThat(totalOf(secret, copy.edge("a"))).isOne();
  }

  @Test
  @Order(2)
  void bothHaveErasedANameOnce_theOthersStateDoesNotBringItBack() {
    tenure.succeed("erase", "counter/secret", "--url=" + live.edge("a").url());
    addTo(secret, live);
    String at = "--at=" + Instant.now();
    tenure.succeed("erase", "counter/secret", "--url=" + copy.edge("a").url());

    assertThat(
            tenure.fail(
                "restore", archive, at, "--object=counter/secret", "--forget-keys", urlOf(copy)))
        .contains("has been erased here");
    assertThat(totalOf(secret, copy.edge("a"))).isZero();
  }

  @Test
  @Order(3)
  void theCopyLacksAnObjectsJurisdiction_itDoesNotTakeTheObject() {
    String url = "--url=" + live.edge("a").url();
    tenure.succeed("jurisdiction", "add", "eu", "--regions=a,b,c", "--prefix=eu/", url);
    var inside = new Name("counter", "eu/one");
    addTo(inside, live);

    assertThat(
            tenure.fail(
                "restore",
                archive,
                "--place-of=eu=" + live.folder().resolve("archive-of/eu"),
                "--at=" + Instant.now(),
                "--object=counter/eu/one",
                "--forget-keys",
                urlOf(copy)))
        .contains("First declare it in this cluster");
    assertThat(totalOf(inside, copy.edge("a"))).isZero();
  }

  /** The command waits for a node that never answers, so its temporary files stay for a while. */
  @Test
  @Order(4)
  void aMomentIsRebuilt_onlyTheFolderThatIsMeantForThemHasAJurisdictionsObjects()
      throws IOException {
    Path temporary = Files.createDirectory(work.resolve("tmp"));
    Path inside = Files.createDirectory(work.resolve("inside"));
    var operator = new Commands(work, List.of("JDK_JAVA_OPTIONS=-Djava.io.tmpdir=" + temporary));
    try (var node = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Program restore =
            operator.start(
                "restore",
                archive,
                "--place-of=eu=" + live.folder().resolve("archive-of/eu"),
                "--at=" + Instant.now(),
                "--patience=1h",
                "--unpack-in=" + inside,
                "--url=http://127.0.0.1:" + node.getLocalPort())) {
      node.setSoTimeout((int) Duration.ofMinutes(5).toMillis());
      try (Socket _ = node.accept()) {
        assertThat(contentsOf(temporary))
            .as(restore.output())
            .anyMatch(it -> it.contains("counter/secret"))
            .noneMatch(it -> it.contains("counter/eu/one"));
        assertThat(contentsOf(inside)).anyMatch(it -> it.contains("counter/eu/one"));
      }
    }
  }

  @Test
  @Order(5)
  void aJurisdictionsObjectIsSetBack_itIsUnpackedInMemory_andItsShapesMustBeCompared() {
    var inside = new Name("counter", "eu/one");
    Path own = live.folder().resolve("archive-of/eu");
    String at = "--at=" + Instant.now();
    String object = "--object=counter/eu/one";
    addTo(inside, live);

    assertThat(tenure.fail("restore", own, at, object, urlOf(live))).contains("--place-of");
    assertThat(totalOf(inside, live.edge("a"))).isEqualTo(2);
    assertThat(tenure.succeed("restore", archive, "--place-of=eu=" + own, at, object, urlOf(live)))
        .contains("unpacked in memory");
    assertThat(totalOf(inside, live.edge("a"))).isOne();
  }

  @Test
  @Order(7)
  void aJurisdictionsLargeObjectIsImported_itIsUnpackedInMemory() throws IOException {
    String entries =
        IntStream.range(0, 4)
            .mapToObj(
                i ->
                    "{\"cell\":\"c%d\",\"version\":1,\"value\":\"%s\"}"
                        .formatted(i, "x".repeat(600_000)))
            .collect(Collectors.joining(","));
    Path lines =
        Files.writeString(
            work.resolve("large.jsonl"),
            "{\"entries\":[%s],\"object\":\"counter/eu/large\"}".formatted(entries));

    assertThat(tenure.succeed("import", lines, "--keep-unknown-fields", urlOf(live)))
        .contains("unpacked in memory");
  }

  @Test
  @Order(5)
  void anErasureIsRepeatedInTheCopy_theNamesLaterLifeCanStillBeSetBack() {
    addTo(reused, copy);
    String at = "--at=" + Instant.now();
    addTo(reused, copy);
    eraseReusedName(copy);

    Path own = copy.folder().resolve("archive");
    tenure.succeed("restore", own, at, "--object=counter/reused", urlOf(copy));
    assertThat(totalOf(reused, copy.edge("a"))).isEqualTo(2);
  }

  @Test
  @Order(6)
  void aRoomHasHadAsManyEditsInBoth_aRestoreOfItsTypeTakesTheOthersText() throws IOException {
    var room = new Name("yjs", "plan");
    // The author 1 puts one letter into the text "t".
    edit(room, "AQEBAAQBAXQBYQA=", live);
    edit(room, "AQEBAAQBAXQBYgA=", copy);
    String at = "--at=" + Instant.now();
    Path both = Files.createDirectory(work.resolve("both"));
    linkHistory(copy, both);
    String origin = "--of-cluster=" + linkHistory(live, both);

    assertThat(
            tenure.succeed("restore", both, at, origin, "--type=yjs", "--forget-keys", urlOf(copy)))
        .contains("Restored yjs/plan");
  }

  /** Returns the cluster's id. */
  private static Path linkHistory(Cluster cluster, Path place) throws IOException {
    try (Stream<Path> folders = Files.list(cluster.folder().resolve("archive"))) {
      Path history = folders.filter(Files::isDirectory).findFirst().orElseThrow();
      return Files.createSymbolicLink(place.resolve(history.getFileName()), history).getFileName();
    }
  }

  private static void edit(Name room, String update, Cluster cluster) {
    String arguments = "{\"update\": \"" + update + "\"}";
    cluster.edge("a").insist(room.post("edit", arguments).withKey(Keys.timed())).value();
  }

  private void eraseReusedName(Cluster cluster) {
    tenure.succeed("erase", "counter/reused", "--id=once", "--url=" + cluster.edge("a").url());
  }

  private static List<String> contentsOf(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files
          .filter(it -> it.toString().endsWith(".gz"))
          .map(DivergedCopyTest::unpack)
          .toList();
    }
  }

  private static String unpack(Path file) {
    try (var in = new GZIPInputStream(Files.newInputStream(file))) {
      return new String(in.readAllBytes(), ISO_8859_1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void addTo(Name counter, Cluster cluster) {
    cluster.edge("a").insist(add(counter, 1).withKey(Keys.timed())).value();
  }
}
