package io.tenure.system.law;

import static io.tenure.system.Quillroom.assertEvent;
import static io.tenure.system.Quillroom.assertHello;
import static io.tenure.system.Quillroom.assertJson;
import static io.tenure.system.Quillroom.textArguments;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.TestJars;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.PlantedBug;
import io.tenure.testkit.Program;
import io.tenure.testkit.Socket;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** Every search covers the whole of the cluster's folder, with its archive and its nodes' logs. */
@Order(0)
@TestInstance(TestInstance.Lifecycle.PER_METHOD)
class ErasureTest {
  private static final String GONE = "Krankenakte-5d1e";
  private static final String KEPT = "another-patient-33b0";
  private static final String QUILLROOM = "examples/quillroom/target/quillroom.jar";
  private static final Duration DEADLINE = Duration.ofSeconds(30);
  private static final Duration KEY_WINDOW = Duration.ofSeconds(5);

  private final Path folder = Clusters.emptyFolder("erasure-commands");
  private final Path app =
      TestJars.write(folder.resolve("patient.jar"), Map.of(), Patient.class, Ward.class);
  private final Name ann = new Name("patient", "ann/1 + x");
  private final Name bob = new Name("patient", "bob");
  @AutoClose private Cluster cluster;
  private Operator operator;

  ErasureTest() throws IOException {}

  private void start(String... options) {
    cluster =
        Clusters.start(
            "erasure",
            Stream.concat(Stream.of(options), Stream.of("--app=" + app, "--app=" + QUILLROOM))
                .toArray(String[]::new));
    operator = new Operator(folder, edge());
  }

  @Test
  void
      stateIsOverwrittenAndDeleted_itLeavesEveryIdleStoreInTime_andOneThatWasDownSoonAfterItStarts() {
    start(
        "--node-option=--erase-within=" + DEADLINE.toSeconds() + "s",
        "--node-option=--key-window=" + KEY_WINDOW.toSeconds() + "s");
    edge().insist(with(GONE, ann, "admit"));
    edge().insist(with(KEPT, bob, "admit"));
    Node away = cluster.node("c-node-1");
    Patience.await("the text in a table of " + away)
        .until(() -> found(GONE, away).toString().contains(".sst"));
    away.kill();

    edge().insist(with(GONE, ann, "forget")).value();
    Patience.letPass(DEADLINE);

    assertThat(found(GONE, cluster.node("a-node-1"), cluster.node("b-node-1"))).isEmpty();
    assertThat(found(GONE, away)).isNotEmpty();
    assertThat(operator.status().get("problems").toString())
        .doesNotContain("a-node-1 may have deleted", "b-node-1 may have deleted");
    cluster.restartTheDead();
    Patience.await("the returning store scrubbed")
        .atMost(DEADLINE)
        .untilAsserted(
            () -> {
              assertThat(found(GONE, away)).isEmpty();
              assertThat(operator.status().get("problems").toString())
                  .doesNotContain("erase-within");
            });
    cluster.nodes().forEach(node -> assertThat(found(KEPT, node)).isNotEmpty());
    try (Socket socket = edge().openAfter(ann, 0)) {
      assertHello(socket, 0);
      assertJson(socket.nextInFeed(), "{\"t\": \"reset\", \"seq\": 1}");
      assertThat(assertEvent(socket, 2).asString()).isEqualTo("forgotten");
    }
    operator.run(0, "backup", folder.resolve("later").toString());
    assertThat(TextSearch.filesWith(GONE, List.of(folder.resolve("later")))).isEmpty();
  }

  @Test
  void anObjectIsErasedUnderLoadAndFaults_itsTextIsInNoFile_andNothingBringsItBack()
      throws IOException {
    start();
    List<Call> admissions = admitAndMove();
    String before = folder.resolve("before").toString();
    operator.run(0, "backup", before);
    Patience.await("the text in the archive")
        .until(
            () ->
                !TextSearch.filesWith(GONE, List.of(cluster.folder().resolve("archive")))
                    .isEmpty());

    try (var others = new Posters("", "load", List.of(edge(), edge()))) {
      Program erasing =
          operator.begin("erase", "patient/" + ann.name(), "patient/specialist", "patient/an");
      Patience.await("the deletion").until(() -> erasing.output().contains("Deleted "));
      cluster.node("b-node-1").kill();
      cluster.restartTheDead();
      assertThat(Operator.finish(erasing, 0))
          .contains("had no state", "- 'patient/an'", "Erased from every store")
          .doesNotContain(ann.name());
      assertThat(TextSearch.filesWith(GONE, List.of(cluster.folder()))).isEmpty();
      others.finish();
      others.assertEachAppliedOnce(edge());
    }

    assertThat(TextSearch.filesWith(KEPT, List.of(cluster.folder()))).isNotEmpty();
    admissions.forEach(call -> assertThat(edge().insist(call).body()).contains("key_expired"));
    assertThat(operator.run(1, "restore", before, "--object=patient/" + ann.name()))
        .contains("has been erased");
    assertThat(edge().insist(ann.get("whoIsIt")).value().asString()).isEmpty();
    aNewLifeOfTheNameCanBeRestored();
    whatItCannotReachIsNamed();
  }

  @Test
  void theNameIsWrittenAgainBeforeThePurge_thoseCallsKeepTheirResults() {
    start();
    Call earlier = with(GONE, bob, "admit");
    edge().insist(earlier);
    Call erase = Call.of("POST", "/v1/admin/erasures").withBody("{\"objects\": [\"patient/bob\"]}");
    // A round waits for the one before it.
    edge().send(erase.withBody("{\"objects\": [\"patient/nobody\"]}")).value();
    long round = edge().send(erase).value().get("round").asLong();
    List<Call> later =
        List.of(with(KEPT, bob, "admit"), with(KEPT, bob, "admit").withKey(Keys.opaque()));
    later.forEach(call -> edge().insist(call).value());

    Patience.await("the end of the purge")
        .until(() -> edge().get("/v1/admin/erasures/" + round).value().get("waitingFor").isNull());

    assertThat(edge().insist(earlier).body()).contains("key_expired");
    later.forEach(call -> assertThat(edge().insist(call).value().asString()).isEqualTo(KEPT));
  }

  @Test
  void theNameIsWrittenAfterTheDeletion_neitherThatCommandNorItsRerunTakesTheWrite() {
    start();
    edge().insist(with(GONE, bob, "admit"));
    edge().insist(with(GONE, bob, "consult"));
    edge().insist(with(GONE, bob, "consult"));

    Program erasing = operator.begin("erase", "patient/bob");
    Patience.await("the deletion").until(() -> erasing.output().contains("Deleted 1 object"));
    assertThat(nameOf(bob)).isEmpty();
    edge().insist(with(KEPT, bob, "admit"));
    String output = Operator.finish(erasing, 0);
    assertThat(nameOf(bob)).isEqualTo(KEPT);
    assertThat(TextSearch.filesWith(GONE, List.of(cluster.folder()))).isEmpty();

    String id = output.split("--id ", -1)[1].split("\\.", -1)[0];
    assertThat(operator.run(0, "erase", "patient/bob", "--id=" + id)).contains("Deleted 1 object");
    assertThat(nameOf(bob)).isEqualTo(KEPT);
    operator.run(0, "erase", "patient/bob", "--no-wait");
    assertThat(nameOf(bob)).isEmpty();
  }

  @Test
  void aLaterLifeHasMoved_andTheErasureIsCheckedAgain_itsHistoryStays() {
    start();
    edge().insist(with(GONE, bob, "admit"));
    operator.run(0, "erase", "patient/bob", "--id=ticket");
    edge().insist(with(KEPT, bob, "admit"));
    Call move = Call.of("POST", bob.adminPath() + "/move").withBody("{\"home\": \"b\"}");
    edge().insist(move.withKey("unused")).value();
    edge().insist(with(KEPT, bob, "admit"));
    String then = "--at=" + Instant.now();

    operator.run(0, "erase", "patient/bob", "--id=ticket");

    String archive = cluster.folder().resolve("archive").toString();
    operator.run(0, "restore", archive, then, "--object=patient/bob", "--as=patient/then");
    assertThat(nameOf(new Name("patient", "then"))).isEqualTo(KEPT);
  }

  @Test
  void workIsUnderWayAtTheDeletion_aRepeatFinishesOnlyAnObjectThatIsStillBlank() {
    start();
    List<Name> both = List.of(ann, bob);
    both.forEach(it -> edge().insist(with(GONE, it, "admit")));
    both.forEach(it -> edge().insist(with(GONE, it, "queue")));
    Call erase =
        Call.of("POST", "/v1/admin/erasures")
            .withBody(
                "{\"id\": \"one\", \"objects\": [\"patient/%s\", \"patient/bob\"]}"
                    .formatted(ann.name()))
            .withKey("unused");
    assertThat(edge().insist(erase).value().get("unfinished")).hasSize(2);
    edge().insist(with(KEPT, bob, "admit"));
    edge().insist(with("Paul", new Name("patient", "porter"), "admit"));

    Patience.await("the end of the messages")
        .until(() -> edge().insist(erase).value().get("unfinished").size() == 1);

    assertJson(edge().insist(erase).value().get("writtenSince"), "[\"patient/bob\"]");
    assertThat(edge().insist(erase).value().get("empty")).isEmpty();
    assertThat(nameOf(bob)).isEqualTo(KEPT);
  }

  @Test
  void aRawSocketIsOpen_whatItsClosingSavesIsErasedToo() {
    start();
    try (Socket _ = edge().openAt("/v1/raw/ward/east")) {
      assertThat(operator.run(0, "erase", "ward/east")).contains("Deleted 1 object");
    }
    assertThat(found(Ward.FAREWELL + "1", cluster.node("a-node-1"))).isEmpty();
  }

  @Test
  void aTurnThatCalledIndependentlyHadTheTextInItsKey_noFileHasIt_andTheKeyIsStillRefused() {
    start();
    Call early = with(KEPT, ann, "knock").withKey("by-" + GONE);
    edge().insist(with(KEPT, new Name("patient", "porter"), "admit")).value();
    edge().insist(early).value();
    Patience.await("the key in the archive")
        .until(
            () ->
                !TextSearch.filesWith(GONE, List.of(cluster.folder().resolve("archive")))
                    .isEmpty());

    operator.run(0, "erase", "patient/" + ann.name(), "patient/desk");

    assertThat(TextSearch.filesWith(GONE, List.of(cluster.folder()))).isEmpty();
    assertThat(edge().insist(early).body()).contains("key_expired");
  }

  private String nameOf(Name patient) {
    return edge().insist(patient.get("whoIsIt")).value().asString();
  }

  @Test
  void withScrubbingOff_theSearchFindsTheErasedText() {
    start();
    operator.plant(PlantedBug.NOT_SCRUBBED, cluster);
    edge().insist(with(GONE, ann, "admit"));
    operator.run(0, "erase", "patient/" + ann.name());
    assertThat(found(GONE, cluster.node("a-node-1"))).isNotEmpty();
  }

  /** The first shard keeps the results of the calls, and the second has a dead letter. */
  private List<Call> admitAndMove() {
    List<Call> admissions =
        List.of(with(GONE, ann, "admit"), with(GONE, ann, "admit").withKey(Keys.opaque()));
    admissions.forEach(call -> assertThat(edge().insist(call).body()).contains(GONE));
    edge().insist(with(KEPT, bob, "admit"));
    Call move = Call.of("POST", ann.adminPath() + "/move").withBody("{\"home\": \"b\"}");
    edge().insist(move.withKey("unused")).value();
    edge().insist(with(GONE, ann, "refer"));
    edge().insist(with(GONE, ann, "dismiss")).value();
    Patience.await("the dead letter")
        .until(() -> edge().get(ann.adminPath() + "/dead-letters").body().contains(GONE));
    return admissions;
  }

  private void aNewLifeOfTheNameCanBeRestored() {
    String after = folder.resolve("after").toString();
    edge().insist(with("second life", ann, "admit"));
    operator.run(0, "backup", after);
    edge().insist(with("a mistake", ann, "admit"));
    operator.run(0, "restore", after, "--object=patient/" + ann.name());
    assertThat(edge().insist(ann.get("whoIsIt")).value().asString()).isEqualTo("second life");
    assertThat(
            operator.run(
                1,
                "restore",
                folder.resolve("before").toString(),
                "--object=patient/" + ann.name()))
        .contains("has been erased");
  }

  private void whatItCannotReachIsNamed() throws IOException {
    Path aside =
        Files.createDirectories(cluster.node("b-node-1").data().resolve("groups/99.damaged"));
    cluster.node("c-node-1").kill();

    assertThat(operator.run(1, "erase", "patient/bob"))
        .contains(
            "could not be reached", "until they are back: c-node-1", "status names: b-node-1");

    assertThat(operator.status().get("problems").toString()).contains(aside.toString());
    assertThat(aside).exists();
    cluster.restartTheDead();
    Patience.await("the returning store scrubbed")
        .until(() -> TextSearch.filesWith(KEPT, List.of(cluster.folder())), List::isEmpty);
  }

  private static Call with(String text, Name patient, String method) {
    return patient.post(method, textArguments(text)).withKey(Keys.timed());
  }

  private static List<Path> found(String text, Node... stores) {
    return TextSearch.filesWith(text, Operator.filesOf(List.of(stores)));
  }

  private Client edge() {
    return cluster.edge("a");
  }
}
