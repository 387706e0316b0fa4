package io.tenure.system.backup;

import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.totalOf;
import static io.tenure.system.backup.Commands.undoIn;
import static io.tenure.system.backup.Commands.urlOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.NodeJs;
import io.tenure.system.TestJars;
import io.tenure.system.apps.Customer;
import io.tenure.testkit.Admin;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Program;
import io.tenure.testkit.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import tools.jackson.databind.JsonNode;

/**
 * One story. Clients write while objects and shares move and nodes are killed. Then objects, a type
 * and the whole cluster are set back to moments of that run.
 */
@Order(3)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class HistoryTest {
  private final Path work = Clusters.emptyFolder("history-commands");
  private final Commands tenure = new Commands(work, List.of());
  private final Path app =
      TestJars.write(work.resolve("app.jar"), Map.of(), Purse.class, Customer.class);
  private final Instant beforeTheCluster = Instant.now();

  @AutoClose private final Cluster cluster = start("history", "--node-option=--shards-per-store=2");

  private final Path archive = cluster.folder().resolve("archive");
  private final Client edge = cluster.edge("b");

  @AutoClose private final Payments payments = new Payments(cluster);
  @AutoClose private final RecordedRun run = new RecordedRun(edge);

  private final List<Instant> moments = new ArrayList<>();
  private final Name customer = new Name("customer", "acme");

  HistoryTest() throws IOException {}

  @Test
  @Order(1)
  void sharesMoveAndNodesAreKilled_theArchiveHasEveryMomentWithoutAGap() {
    payments.start();
    noteMoment();
    cluster.node("a-node-1").kill();
    moments.add(Instant.now());
    noteMoment();
    cluster.restartTheDead();
    List<String> shardsOfObjects =
        edge.insist(Call.of("GET", "/v1/admin/status"))
            .value()
            .get("groups")
            .valueStream()
            .filter(it -> it.get("kind").asString().equals("shard"))
            .map(it -> it.get("id").asString())
            .toList();
    List<String> inC =
        cluster.admin().shards().stream()
            .filter(it -> it.home().equals("c") && shardsOfObjects.contains(it.id()))
            .map(Admin.Shard::id)
            .toList()
            .reversed();
    try (Program transfer =
        tenure.start("move-shares", inC.get(0), inC.get(1), "0-1023", "--url=" + edge.url())) {
      while (transfer.isAlive()) {
        noteMoment();
      }
      assertThat(transfer.awaitExit()).as(transfer.output()).isZero();
    }
    noteMoment();
    cluster.kill(cluster.nodes());
    moments.add(Instant.now());
    cluster.restartTheDead();
    noteMoment();
    payments.finish();
    run.finish();
    moments.add(Instant.now());

    tenure.succeed("restore", archive, "--verify-only", "--at=" + moments.getLast());
    assertThat(tenure.succeed("restore", archive, "--verify-only"))
        .containsOnlyOnce("every moment from");
    assertThat(edge.insist(Call.of("GET", "/v1/admin/status")).body()).doesNotContain("archive");
  }

  private void noteMoment() {
    run.awaitMoreOfEach(15);
    moments.add(Instant.now());
  }

  @Test
  @Order(2)
  void anObjectsPastIsCopiedToANewName_itIsAStateThatTheRecordAllows() {
    List<Name> counters = List.copyOf(run.writes.keySet());
    for (int i = 0; i < moments.size(); i += Math.ceilDiv(moments.size(), 8)) {
      Name counter = counters.get(i % counters.size());
      var copy = new Name("counter", "copy-" + i);
      restore("--at=" + moments.get(i), option("object", counter), option("as", copy));
      run.assertAllows(counter, moments.get(i), totalOf(copy, edge));
      assertThat(totalOf(counter, edge)).isEqualTo(run.writes.get(counter).size());
    }
    assertThat(refusal("--at=latest", option("object", counters.get(1)), "--as=counter/copy-0"))
        .contains("counter/copy-0 exists already");
  }

  @Test
  @Order(3)
  void theWholeClusterIsRestored_transactionsAreWholeAndMessagesAndKeysCountOnce() {
    Instant moment = moments.get(moments.size() / 2);
    try (Cluster restored = start("history-restored", "--await-restore")) {
      tenure.succeed("restore", archive, "--at=" + moment, urlOf(restored), "--hold");
      assertThat(tenure.succeed("restore", archive, "--release", urlOf(restored))).contains("run");
      Client its = restored.edge("a");
      assertThat(run.purses.stream().mapToLong(it -> totalOf(it, its)).boxed().toList())
          .doesNotContain(0L)
          .satisfies(all -> assertThat(all.stream().mapToLong(it -> it).sum()).isZero());
      payments.assertEachArrivesOnce(its);
      run.writes.forEach(
          (counter, writes) -> {
            long value = totalOf(counter, its);
            run.assertAllows(counter, moment, value);
            for (int i = 0; i < value + 3; i++) {
              Reply again = its.insist(add(counter, 1).withKey(writes.get(i).key()));
              assertThat(again.value().longValue()).isEqualTo(i + 1);
            }
          });
      assertThat(restored.nodes()).allMatch(it -> it.metric("tenure_host_message_gaps_total") == 0);

      // The new cluster has been through all that came before its moment, and nothing later.
      Name counter = run.writes.keySet().iterator().next();
      tenure.succeed(
          "restore",
          archive,
          "--at=" + moments.getFirst(),
          option("object", counter),
          urlOf(restored));
      run.assertAllows(counter, moments.getFirst(), totalOf(counter, its));
      assertThat(
              tenure.fail(
                  "restore",
                  archive,
                  "--at=" + moments.getLast(),
                  option("object", counter),
                  urlOf(restored)))
          .contains("--forget-keys");
    }
  }

  @Test
  @Order(4)
  void aTypeIsSetBack_newerObjectsGoAndThePrintedMomentBringsAllBack() {
    String output = restore("--at=" + moments.getFirst(), "--type=counter");
    run.writes.forEach(
        (counter, writes) -> {
          long value = totalOf(counter, edge);
          run.assertAllows(counter, moments.getFirst(), value);
          edge.insist(add(counter, 1).withKey(writes.getLast().key())).value();
          assertThat(totalOf(counter, edge)).as("a key stays used").isEqualTo(value);
        });
    assertThat(namesOf("counter")).hasSize(run.writes.size());

    restore("--at=" + undoIn(output), "--type=counter");
    run.writes.forEach(
        (counter, writes) -> assertThat(totalOf(counter, edge)).isEqualTo(writes.size()));
    assertThat(namesOf("counter")).contains("copy-0");
    assertThat(restore("--at=" + Instant.now(), "--type=counter"))
        .contains("0 objects of the type");
  }

  @Test
  @Order(5)
  void anObjectWithADatabaseIsDamagedAndDeleted_eachOfItsStatesComesBack() {
    write("fill", "{\"from\": 0, \"count\": 3000, \"title\": \"good\"}");
    write("pay", "{\"cents\": 7}");
    String good = summary();
    Instant beforeTheDamage = Instant.now();
    write("pay", "{\"cents\": 1000}");
    write("fill", "{\"from\": 2000, \"count\": 2000, \"title\": \"bad\"}");
    String bad = summary();

    String output = restore("--at=" + beforeTheDamage, option("object", customer));
    assertThat(summary()).isEqualTo(good).startsWith("7 cents, 3000 issues");
    restore("--at=" + undoIn(output), option("object", customer));
    assertThat(summary()).isEqualTo(bad);

    edge.insist(Call.of("DELETE", customer.adminPath()).withKey("delete")).value();
    output = restore("--at=" + beforeTheDamage, option("object", customer));
    assertThat(summary()).isEqualTo(good);
    restore("--at=" + undoIn(output), option("object", customer));
    assertThat(namesOf("customer")).isEmpty();
  }

  @Test
  @Order(6)
  void anObjectIsWrittenRightUpToItsRestore_theUndoHasEveryWrite() throws Exception {
    Name busy = Name.fresh("counter");
    edge.insist(add(busy, 1).withKey("first")).value();
    Instant start = Instant.now();
    long highest = 0;
    String output;
    try (Program restore =
        tenure.start("restore", archive, "--at=" + start, option("object", busy), urlOf(cluster))) {
      for (long value = 1; value > highest; ) {
        highest = value;
        assertThat(restore.isAlive() || restore.awaitExit() == 0).as(restore.output()).isTrue();
        value = edge.insist(add(busy, 1).withKey(Keys.timed())).value().longValue();
      }
      assertThat(restore.awaitExit()).as(restore.output()).isZero();
      output = restore.output();
    }
    restore("--at=" + undoIn(output), option("object", busy));
    assertThat(totalOf(busy, edge)).isEqualTo(highest);
  }

  @Test
  @Order(7)
  void aYjsRoomIsSetBack_noEarlierCopyUndoesThat() {
    Path script = NodeJs.prepare("testing/system-tests/javascript").resolve("yjs-restore.js");
    List<String> command =
        List.of(
            "node",
            "" + script,
            "" + Program.repository().resolve("tenure"),
            "" + archive,
            "" + edge.url());
    try (Program editors = Program.start(work.resolve("yjs.log"), command)) {
      assertThat(editors.awaitExit()).as(editors.output()).isZero();
    }
  }

  @Test
  @Order(8)
  void aTimeANameOrAFileIsWrong_theCommandSaysSoAndChangesNothing() throws IOException {
    Name counter = run.writes.keySet().iterator().next();
    String object = option("object", counter);
    String at = "--at=" + moments.getLast();
    edge.insist(add(counter, 1000).withKey("unharmed")).value();
    long value = totalOf(counter, edge);

    assertThat(refusal("--at=" + beforeTheCluster, "--type=counter"))
        .contains("before the archive");
    assertThat(refusal("--at=" + Instant.now().plusSeconds(3600), object))
        .contains("after the archive");
    assertThat(refusal("--at=yesterday", object)).contains("not a time");
    assertThat(refusal(object)).contains("Give --at");
    assertThat(refusal(at, object, "--object=counter/typo")).contains("no history of counter/typo");

    Path copy = work.resolve("damaged");
    try (Program cp =
        Program.start(work.resolve("cp.log"), List.of("cp", "-r", "" + archive, "" + copy))) {
      // It may miss a file that has just been replaced.
      cp.awaitExit();
    }
    List<Path> logs;
    try (Stream<Path> files = Files.walk(copy)) {
      logs =
          files.filter(it -> it.toString().contains("/log/") && Files.isRegularFile(it)).toList();
    }
    for (Path file : logs) {
      byte[] bytes = Files.readAllBytes(file);
      if (bytes.length > 0) {
        bytes[bytes.length - 1] ^= 1;
        Files.write(file, bytes);
      }
    }
    assertThat(tenure.fail("restore", copy, at, "--type=counter", urlOf(cluster)))
        .contains("is damaged", "checksum");
    for (Path file : logs) {
      Files.delete(file);
    }
    assertThat(tenure.fail("restore", copy, at, object, urlOf(cluster))).contains("history");
    assertThat(totalOf(counter, edge)).isEqualTo(value);
  }

  private Cluster start(String name, String option) {
    return Clusters.start(
        name,
        "--app=" + app,
        "--app=examples/mill/target/mill.jar",
        "--app=examples/quillroom/target/quillroom.jar",
        option);
  }

  private String restore(String... options) {
    return tenure.succeed(restoreWith(options));
  }

  private String refusal(String... options) {
    return tenure.fail(restoreWith(options));
  }

  private Object[] restoreWith(String... options) {
    return Stream.concat(Stream.of("restore", "" + archive, urlOf(cluster)), Stream.of(options))
        .toArray();
  }

  private static String option(String name, Name object) {
    return "--%s=%s/%s".formatted(name, object.type(), object.name());
  }

  private void write(String method, String arguments) {
    edge.insist(customer.post(method, arguments).withKey(Keys.timed())).value();
  }

  private String summary() {
    return edge.insist(customer.get("summary")).value().asString();
  }

  private List<String> namesOf(String type) {
    Reply page = edge.insist(Call.of("GET", "/v1/admin/objects/" + type));
    return page.value().get("names").valueStream().map(JsonNode::asString).toList();
  }
}
