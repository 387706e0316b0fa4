package io.tenure.system.backup;

import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.totalOf;
import static io.tenure.system.backup.Commands.urlOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.TestJars;
import io.tenure.system.apps.Customer;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import io.tenure.testkit.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import tools.jackson.databind.JsonNode;

/** One story. A warehouse follows a cluster through faults, and then its data goes to another. */
@Order(3)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ChangesTest {
  private final Path work = Clusters.emptyFolder("changes-commands");
  private final Commands tenure = new Commands(work, List.of());
  private final Path app =
      TestJars.write(work.resolve("app.jar"), Map.of(), Purse.class, Customer.class, Shelf.class);
  @AutoClose private final Cluster cluster = start("changes");
  private final Path archive = cluster.folder().resolve("archive");
  private final Client edge = cluster.edge("b");
  private final Name customer = new Name("customer", "acme");
  private final Name shelf = new Name("shelf", "ä/\"1\" + x");
  private final Path last = work.resolve("last");

  ChangesTest() throws IOException {}

  @Test
  @Order(1)
  void objectsMoveAndNodesAndTheReaderAreKilled_anExportAndTheFeedGiveTheFinalState()
      throws IOException {
    var gone = new Name("shelf", "gone");
    List.of(shelf, gone).forEach(it -> write(it, "put", "Emma"));
    Path cursor = Files.createFile(work.resolve("cursor"));
    List<String> lines = new ArrayList<>();
    States warehouse;
    Map<Name, List<RecordedRun.Write>> writes;
    try (var run = new RecordedRun(edge)) {
      run.awaitMoreOfEach(10);
      warehouse = export(archive, work.resolve("first"));
      Object[] follow = {
        "changes",
        "--after=" + warehouse.cursor,
        "--cursor-file=" + cursor,
        urlOf(cluster),
        "--once"
      };
      Program reader = tenure.start(List.of(follow).subList(0, 4).toArray());
      try (reader) {
        Patience.await("the first cursor").until(() -> Files.size(cursor) > 0);
        cluster.node("a-node-1").kill();
        run.awaitMoreOfEach(15);
        cluster.restartTheDead();
        changeEveryKindOfState(gone);
        Patience.await("the deletion in the feed")
            .until(() -> reader.output().contains("\"deleted\":true}\n"));
      }
      String output = reader.output();
      output.substring(0, output.lastIndexOf('\n')).lines().forEach(lines::add);
      cluster.kill(cluster.nodes());
      cluster.restartTheDead();
      run.awaitMoreOfEach(15);
      run.finish();
      writes = run.writes;
      tenure.succeed(follow).lines().forEach(lines::add);
    }

    for (String text : lines.stream().filter(it -> it.startsWith("{\"object\"")).toList()) {
      JsonNode line = States.parse(text);
      String object = line.get("object").asString();
      long before = object.startsWith("counter/") ? warehouse.numberOf(object) : -1;
      if (warehouse.apply(line) && before >= 0) {
        assertThat(warehouse.numberOf(object)).as(text).isEqualTo(before + 1);
      }
    }
    writes.forEach(
        (counter, made) ->
            assertThat(warehouse.numberOf("counter/" + counter.name())).isEqualTo(made.size()));
    assertThat(warehouse.values)
        .isEqualTo(export(archive, last).values)
        .doesNotContainKey("shelf/gone");
    assertThat(String.join("\n", lines))
        .doesNotContain("\"stored\"")
        .contains(
            "\"database\":true,\"events\":[7]",
            """
            {"map":"books","key":"Ulysses","value":{"title":"Ulysses","price":1.50,\
            "added":"1970-01-01T00:00:00Z","notes":{"1":1,"2":1}},"version":1}""");
  }

  private void changeEveryKindOfState(Name gone) {
    edge.insist(
            customer
                .post("fill", "{\"from\": 0, \"count\": 3000, \"title\": \"good\"}")
                .withKey("fill"))
        .value();
    edge.insist(customer.post("pay", "{\"cents\": 7}").withKey("pay")).value();
    String good = "--at=" + Instant.now();
    edge.insist(
            customer
                .post("fill", "{\"from\": 2900, \"count\": 200, \"title\": \"bad\"}")
                .withKey("damage"))
        .value();
    tenure.succeed("restore", archive, good, "--object=customer/acme", urlOf(cluster));
    write(shelf, "replaceAll", "Ulysses");
    write(shelf, "put", "Beloved");
    write(shelf, "put", "Ivanhoe");
    write(shelf, "take", "Beloved");
    write(shelf, "remind", "dust");
    edge.insist(Call.of("DELETE", gone.adminPath()).withKey("delete")).value();
  }

  @Test
  @Order(2)
  void aTypeIsFollowedOverHttp_itGetsOnlyThatType_andAWrongCursorIsRefused() {
    String after = "start";
    List<String> objects = new ArrayList<>();
    while (!objects.contains("shelf/gone deleted")) {
      for (String text : changes("type=shelf&after=" + after).body().lines().toList()) {
        JsonNode line = States.parse(text);
        after = line.path("cursor").asString(after);
        if (line.has("object")) {
          objects.add(line.get("object").asString() + (line.has("deleted") ? " deleted" : ""));
        }
      }
    }
    assertThat(objects).hasSize(8).allMatch(it -> it.startsWith("shelf/"));
    assertThat(changes("after=yesterday").status()).isEqualTo(400);
    assertThat(changes("tpye=shelf").status()).isEqualTo(400);
    assertThat(changes("after=1@00000000-0000-0000-0000-000000000000").body())
        .contains("another cluster's");
  }

  @Test
  @Order(2)
  void aTimeHasNotComeOrATypeIsMisspelt_itIsRefusedByName_andNoCursorIsSaved() throws IOException {
    Path cursor = work.resolve("mistaken-cursor");
    Instant later = Instant.now().plusSeconds(3600);
    assertThat(
            tenure.fail(
                "changes", "--once", "--after=" + later, "--cursor-file=" + cursor, urlOf(cluster)))
        .contains(later + " has not come yet");
    assertThat(
            tenure.fail(
                "changes", "--once", "--type=Shelf", "--cursor-file=" + cursor, urlOf(cluster)))
        .contains("no type 'Shelf'");
    assertThat(cursor).doesNotExist();

    Files.writeString(cursor, new States(last).cursor.replaceFirst("[0-9]", "8"));
    assertThat(tenure.fail("changes", "--once", "--cursor-file=" + cursor, urlOf(cluster)))
        .contains("has not come yet", cursor.toString());

    Path folder = work.resolve("of-a-type");
    assertThat(tenure.fail("export", archive, folder, "--type=Shelf")).contains("'Shelf'");
    assertThat(tenure.succeed("export", archive, folder, "--type=register"))
        .as("a type that is deployed, and has no objects yet")
        .contains("Exported 0 objects");
  }

  @Test
  @Order(2)
  void theFeedIsAppendedToALineThatIsCutShort_itBeginsANewLine() throws IOException {
    Path file = Files.writeString(work.resolve("changes.jsonl"), "{\"object\":\"cut");
    String follow =
        "'%s' changes --once --after=start --type=shelf %s >> '%s'"
            .formatted(Program.repository().resolve("tenure"), urlOf(cluster), file);
    try (Program twice =
        Program.start(work.resolve("append.log"), List.of("sh", "-c", follow + " && " + follow))) {
      assertThat(twice.awaitExit()).as(twice.output()).isZero();
    }
    assertThat(Files.readAllLines(file)).startsWith("{\"object\":\"cut").doesNotContain("");
  }

  @Test
  @Order(2)
  void anExportIsCutAtTheEndOfALine_itsImportFails() throws IOException {
    Path cut = Files.createDirectories(work.resolve("cut"));
    Files.writeString(cut.resolve("export.json"), "{\"objects\":2}");
    Files.write(cut.resolve("objects.jsonl"), List.of(purse("of-a-cut-export", 0)));
    assertThat(tenure.fail("import", cut, urlOf(cluster))).contains("only 1 of the 2 objects");
  }

  @Test
  @Order(3)
  void anExportIsImportedElsewhereWhileANodeIsKilled_theObjectsAreTheSame() throws IOException {
    Files.write(
        last.resolve("objects.jsonl"),
        IntStream.range(0, 3000).mapToObj(i -> purse("many/" + i, i)).toList(),
        StandardOpenOption.APPEND);
    try (Cluster other = start("changes-imported")) {
      Client its = other.edge("c");
      try (Program loading = tenure.start("import", last, urlOf(other))) {
        Patience.await("the first objects")
            .until(() -> its.get("/v1/admin/objects/purse").body().contains("many"));
        other.node("a-node-1").kill();
        assertThat(loading.awaitExit()).as(loading.output()).isZero();
      }
      other.restartTheDead();

      assertThat(its.insist(customer.get("summary")).body())
          .isEqualTo(edge.insist(customer.get("summary")).body())
          .contains("7 cents, 3000 issues");
      assertThat(its.insist(shelf.get("describe")).body())
          .isEqualTo(edge.insist(shelf.get("describe")).body())
          .contains("[Long, Integer");
      Path again = work.resolve("again");
      assertThat(export(other.folder().resolve("archive"), again).values)
          .isEqualTo(new States(last).values);
      assertThat(again.resolve("objects.jsonl"))
          .content()
          .contains("{\"alarms\":[{\"name\":\"dust\"");
      assertThat(again.resolve("databases/1.sqlite"))
          .hasSameBinaryContentAs(last.resolve("databases/1.sqlite"));
      assertThat(tenure.succeed("import", last, urlOf(other))).contains("Created 0 objects");

      its.insist(customer.post("pay", "{\"cents\": 1}").withKey("more")).value();
      assertThat(its.insist(customer.get("summary")).body()).contains("8 cents");
      its.insist(add(new Name("purse", "many/5"), 1).withKey("more")).value();
      assertThat(tenure.fail("import", last, urlOf(other)))
          .contains("purse/many/5 exists with another state");
      assertThat(totalOf(new Name("purse", "many/5"), its)).isEqualTo(6);
    }
  }

  @Test
  @Order(4)
  void aLineIsWrong_theImportNamesIt_andGoesOnFromThere() throws IOException {
    Path file = work.resolve("lines.jsonl");
    Map<String, String> reasons =
        Map.of(
            "{\"object\": \"purse/x\", \"entries\": [}",
            "not JSON",
            "{\"object\": \"purse/x\", \"entires\": []}",
            "'entires'",
            "{\"object\": \"purse/x\"}",
            "no 'entries'",
            "{\"object\": \"purse/x\", \"object\": \"purse/y\"}",
            "twice",
            purse("x", 1).replace("[", "[{\"cell\": \"balance\", \"value\": 2}, "),
            "two entries",
            "{\"object\": \"nothing/x\", \"entries\": [{\"cell\": \"a\", \"value\": 1}]}",
            "no such type",
            "{\"object\": \"purse/x\", \"entries\": [{\"database\": \"../changes/a-node-1.log\", \"stored\": \"\"}]}",
            "cannot be used",
            "{\"object\": \"shelf/x\", \"entries\": [{\"alarms\": [{\"name\": \"late\", \"at\": \"2020-01-01T00:00:00Z\"}]}]}",
            "--due-alarms");
    for (var wrong : reasons.entrySet()) {
      Files.write(file, List.of("\uFEFF" + purse("before", 1), wrong.getKey(), purse("after", 2)));
      assertThat(tenure.fail("import", file, urlOf(cluster)))
          .contains("line 2 is refused", wrong.getValue());
    }
    assertThat(totalOf(new Name("purse", "before"), edge)).isEqualTo(1);

    Files.write(
        file,
        List.of(
            "passed over",
            purse("after", 2),
            """
            {"object": "shelf/x", "entries": [{"alarms": [{"name": "late", "at": "2020-01-01T00:00:00Z"}]}, \
            {"log": "visits", "value": "first"}, {"map": "books", "key": "k", "value": \
            {"title": "T", "price": 2.50, "added": "2020-01-01T00:00:00Z", "notes": {}}}]}"""));
    tenure.succeed("import", file, "--from-line=2", "--due-alarms=ring", urlOf(cluster));
    assertThat(totalOf(new Name("purse", "after"), edge)).isEqualTo(2);
    Patience.await("the alarm")
        .until(
            () -> edge.insist(new Name("shelf", "x").get("describe")).value().asString(),
            it -> it.startsWith("late|1 [Book[title=T, price=2.50") && it.endsWith("|1 [first]"));
  }

  @Test
  @Order(5)
  void aNameIsErasedAndWrittenAgainAtOnce_theFeedHasOnlyItsNewLife_andNoImportUndoesThat()
      throws IOException {
    var name = new Name("shelf", "erased");
    String after = "--after=" + Instant.now();
    write(name, "put", "first life");
    Call erase =
        Call.of("POST", "/v1/admin/erasures").withBody("{\"objects\": [\"shelf/erased\"]}");
    long round = edge.send(erase).value().get("round").asLong();
    write(name, "put", "second life");
    Patience.await("the end of the purge")
        .until(() -> edge.get("/v1/admin/erasures/" + round).value().get("waitingFor").isNull());

    assertThat(tenure.succeed("changes", after, "--once", urlOf(cluster)))
        .contains("\"purged\":true", "second life")
        .doesNotContain("first life");
    Path file =
        Files.writeString(
            work.resolve("erased.jsonl"),
            """
            {"object": "shelf/erased", "entries": [{"cell": "label", "value": "first"}]}""");
    assertThat(tenure.fail("import", file, urlOf(cluster))).contains("has been erased");
  }

  @Test
  @Order(6)
  void aBaseAndAShardsNoteAreDeleted_theLeaderWritesThemAgain() throws IOException {
    try (Stream<Path> files = Files.walk(archive)) {
      for (Path file :
          files.filter(it -> it.toString().matches(".*/(rows/.*/.*|shards/[0-9].*)")).toList()) {
        Files.delete(file);
      }
    }
    Patience.await("a whole archive")
        .until(
            () -> {
              try (Program check =
                  tenure.start("restore", archive, "--verify-only", "--at=latest")) {
                return check.awaitExit() == 0;
              }
            });
    assertThat(export(archive, work.resolve("mended")).values)
        .containsKeys(
            "shelf/erased", "counter/recorded/0", "counter/recorded/1", "counter/recorded/2");
  }

  @Test
  @Order(7)
  void aShardsFolderAndItsNotesAreLost_noCommandTakesTheRestForAll() throws IOException {
    cluster.kill(cluster.nodes());
    String shard;
    try (Stream<Path> files = Files.walk(archive)) {
      List<Path> all = files.filter(Files::isRegularFile).toList();
      shard =
          all.stream()
              .map(it -> it.toString().replaceFirst(".*/shard-([0-9]+)/.*|.*", "$1"))
              .filter(it -> !it.isEmpty())
              .findFirst()
              .orElseThrow();
      for (Path file : all) {
        if (file.toString().matches(".*/(shard-%1$s/.*|shards/%1$s(-.*)?)".formatted(shard))) {
          Files.delete(file);
        }
      }
    }

    assertThat(
            List.of(
                tenure.fail("export", archive, work.resolve("partial")),
                tenure.fail("restore", archive, "--verify-only"),
                tenure.fail("restore", archive, "--verify-only", "--at=latest")))
        .allMatch(it -> it.contains("shards/" + shard + " is missing"));
  }

  private static String purse(String name, long balance) {
    return "{\"object\": \"purse/%s\", \"entries\": [{\"cell\": \"balance\", \"value\": %d}]}"
        .formatted(name, balance);
  }

  private States export(Path from, Path to) throws IOException {
    tenure.succeed("export", from, to, "--at=" + Instant.now());
    return new States(to);
  }

  private Reply changes(String query) {
    return edge.insist(Call.of("GET", "/v1/admin/changes?" + query));
  }

  private void write(Name object, String method, String title) {
    edge.insist(object.post(method, "{\"title\": \"%s\"}".formatted(title)).withKey(Keys.timed()))
        .value();
  }

  private Cluster start(String name) {
    return Clusters.start(name, "--app=" + app, "--app=examples/quillroom/target/quillroom.jar");
  }
}
