package io.tenure.system.apps;

import static io.tenure.system.Problems.assertRefused;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.TestJars;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import io.tenure.testkit.Reply;
import io.tenure.testkit.Socket;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import tools.jackson.databind.JsonNode;

/**
 * One story, with security on: an operator finds a customer's trouble, and sets its object back.
 */
@Order(3)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RepairTest {
  private static final String OBJECT = "customer/team/ann + 1";

  private final Path work = Clusters.emptyFolder("repair-commands");
  private final Path app = TestJars.write(work.resolve("customer.jar"), Map.of(), Customer.class);
  private final Name ann = new Name("customer", "team/ann + 1");
  private final String backup = work.resolve("backup").toString();
  @AutoClose private Cluster cluster = Clusters.start("repair", "--secure", "--app=" + app);
  private int commands;
  private long lastEventOfTheOriginal;

  RepairTest() throws IOException {}

  @Test
  @Order(1)
  void objectHasManyEntries_theStateViewFindsAFieldAndAKey() {
    write("fill", "{\"from\": 0, \"count\": 10000, \"title\": \"good\"}");
    write("fill", "{\"from\": 10000, \"count\": 10000, \"title\": \"good\"}");
    write("note", "{\"text\": \"joined\"}");

    assertThat(valuesAt("field=issues&key=issue+9942"))
        .singleElement()
        .asString()
        .contains("good ");
    assertThat(valuesAt("field=issues&key=issue+")).isEmpty();
    assertThat(valuesAt("field=diary")).hasSize(2).last().isEqualTo("\"joined\"");
    assertThat(valuesAt("field=picture")).hasSize(1);
    assertThat(valuesAt("field=issues&limit=7")).hasSize(7);
    assertRefused(edge().get(ann.adminPath() + "/state?feild=issues"), 400, "bad_request");
    assertRefused(edge().get(ann.adminPath() + "/state?key=1"), 400, "bad_request");
  }

  @Test
  @Order(2)
  void ownerDiesWhileTheLogIsFollowed_theNextOwnersLinesFollow() {
    try (Program logs = start("logs", "--follow", OBJECT)) {
      move("b");
      String first = write("pay", "{\"cents\": 1}").owner();
      edge()
          .insist(new Name("customer", "bob").post("pay", "{\"cents\": 77}").withKey("k"))
          .value();
      Patience.await("the first line").until(() -> logs.output().contains(first + " pay: paid 1"));
      assertThat(cluster.node(first).log()).content().contains("[" + OBJECT + " pay] paid 1");

      cluster.node(first).kill();
      String second = write("pay", "{\"cents\": 2}").owner();

      Patience.await("the next line").until(() -> logs.output().contains(second + " pay: paid 2"));
      assertThat(logs.output()).doesNotContain("paid 77");
    } finally {
      cluster.restartTheDead();
    }
  }

  @Test
  @Order(3)
  void objectIsLargeAndSlow_bothRankingsHaveIt() {
    Patience.await("the ranking by CPU")
        .until(
            () -> {
              edge().insist(ann.get("brood")).value();
              return firstIn("costliestObjects").equals(OBJECT);
            });
    Patience.await("the ranking by size").until(() -> firstIn("largestObjects").equals(OBJECT));
  }

  @Test
  @Order(4)
  void tokenOnlyMonitors_itGetsNoLogAndRestoresNothing() throws IOException {
    String monitor = "Bearer " + UUID.randomUUID();
    Files.writeString(
        cluster.folder().resolve("security/admin.token"),
        monitor.substring(7) + " read-only\n",
        APPEND);
    Call status = Call.of("GET", "/v1/admin/status").withHeader("Authorization", monitor);
    Patience.await("the new token").until(() -> edge().send(status).status() == 200);

    for (Call call :
        List.of(
            Call.of("GET", ann.adminPath() + "/log"),
            Call.of("POST", ann.adminPath() + "/restore"))) {
      assertRefused(edge().send(call.withHeader("Authorization", monitor)), 403, "forbidden");
    }
  }

  @Test
  @Order(5)
  void objectIsRestored_itsStateGoesBackWhileNumbersRiseAndKeysStayUsed() {
    String before = summary();
    tenure(0, "backup", backup);
    write("fill", "{\"from\": 15000, \"count\": 10000, \"title\": \"spoilt\"}");
    Call payment = ann.post("pay", "{\"cents\": 50}").withKey(Keys.timed());
    long epoch = edge().insist(payment).epoch();

    try (Socket open = edge().open(ann)) {
      long seq = open.nextInFeed().get("seq").asLong();
      assertThat(tenure(0, "restore", backup, "--object", OBJECT, "--object", "customer/bob"))
          .contains("Restored " + OBJECT, "Restored customer/bob");

      try (Socket late = edge().openAfter(ann, seq)) {
        assertThat(late.nextInFeed().get("t").asString()).isEqualTo("hello");
        assertThat(edge().insist(payment).epoch()).isGreaterThan(epoch);
        assertThat(summary()).isEqualTo(before);
        write("pay", "{\"cents\": 4}");
        for (Socket socket : List.of(open, late)) {
          assertThat(socket.nextInFeed().get("t").asString()).isEqualTo("reset");
          assertThat(socket.nextInFeed().get("seq").asLong()).isEqualTo(seq + 2);
        }
      }
    }
    assertThat(summary()).startsWith("7 cents, 20000 issues");
    assertThat(tenure(1, "restore", backup, "--object=customer/typo", "--object", OBJECT))
        .contains("has no state", "still to be restored: customer/typo, " + OBJECT);
    for (int i = 0; i < 5; i++) {
      write("pay", "{\"cents\": 1}");
    }
    lastEventOfTheOriginal = lastEvent();
    tenure(0, "backup", backup + "-later");
  }

  @Test
  @Order(6)
  void backupIsOpenedWithAHold_nothingRingsOrLeavesUntilItIsReleased() {
    cluster.close();
    cluster = Clusters.start("repair-copy", "--secure", "--app=" + app, "--await-restore");

    tenure(0, "restore", backup, "--hold");
    write("setOff", "");
    tenure(0, "backup", backup + "-with-alarm");
    Patience.letPass(Duration.ofSeconds(2));
    assertThat(tenure(0, "status")).contains("effects are held");
    assertThat(diary()).containsExactly("joined");

    tenure(0, "restore", backup, "--release");

    Patience.await("the held work").until(() -> diary().size() == 4);
    assertThat(diary()).containsExactlyInAnyOrder("joined", "alarm", "message", "effect");
    assertThat(tenure(0, "logs", OBJECT)).contains("Charge: charging");
    assertThat(tenure(1, "restore", backup, "--hold")).contains("run already");
  }

  @Test
  @Order(7)
  void backupHasAnAlarmThatHasRungSince_theOperatorMustSayWhetherItRingsAgain() {
    String place = backup + "-with-alarm";
    assertThat(tenure(1, "restore", place, "--object", OBJECT)).contains("'soon' at");
    assertThat(diary()).hasSize(4);

    tenure(0, "restore", place, "--object", OBJECT, "--due-alarms=drop");
    assertThat(edge().get(ann.adminPath() + "/state").value().findValuesAsString("kind"))
        .doesNotContain("alarms");
    assertThat(diary()).containsExactly("joined");

    tenure(0, "restore", place, "--object", OBJECT, "--due-alarms=ring");
    Patience.await("the alarm").until(() -> diary().equals(List.of("joined", "alarm")));
  }

  @Test
  @Order(8)
  void backupIsAheadOfTheCluster_noneOfItsEventNumbersIsUsedAgain() {
    assertThat(lastEvent()).isLessThan(lastEventOfTheOriginal);

    try (Socket open = edge().open(ann)) {
      assertThat(open.nextInFeed().get("t").asString()).isEqualTo("hello");
      assertThat(tenure(1, "restore", backup + "-later", "--object", OBJECT)).contains("twice");
      tenure(0, "restore", backup + "-later", "--object", OBJECT, "--forget-keys");
      write("pay", "{\"cents\": 1}");

      assertThat(open.nextInFeed().get("t").asString()).isEqualTo("reset");
      assertThat(open.nextInFeed().get("seq").asLong()).isEqualTo(lastEventOfTheOriginal + 2);
    }
  }

  @Test
  @Order(20)
  void restoreIsNotToldWhatItIsFor_noAlarmRingsAndNoEffectStartsUntilItIs() {
    cluster.close();
    cluster = Clusters.start("repair-untold", "--secure", "--app=" + app, "--await-restore");

    assertThat(tenure(0, "restore", backup + "-with-alarm"))
        .contains("alarms and effects are held");

    Patience.await("the message").until(() -> diary().contains("message"));
    Patience.letPass(Duration.ofSeconds(2));
    assertThat(diary()).containsExactly("joined", "message");
    assertThat(tenure(0, "status")).contains("Alarms and effects are held");
    assertThat(tenure(1, "restore", backup + "-with-alarm", "--hold")).contains("run already");

    tenure(0, "restore", backup + "-with-alarm", "--replace");

    Patience.await("the held work").until(() -> diary().size() == 4);
  }

  private long lastEvent() {
    try (Socket socket = edge().open(ann)) {
      return socket.nextInFeed().get("seq").asLong();
    }
  }

  private Client edge() {
    return cluster.edge("a");
  }

  private Reply write(String method, String arguments) {
    Reply reply = edge().insist(ann.post(method, arguments).withKey(Keys.timed()));
    reply.value();
    return reply;
  }

  private void move(String region) {
    Call move = Call.of("POST", ann.adminPath() + "/move").withKey("unused");
    edge().insist(move.withBody("{\"home\": \"%s\"}".formatted(region))).value();
  }

  private String summary() {
    return edge().insist(ann.get("summary")).value().asString();
  }

  private List<String> diary() {
    return edge().insist(ann.get("diary")).value().valueStream().map(JsonNode::asString).toList();
  }

  private List<String> valuesAt(String query) {
    return edge()
        .insist(Call.of("GET", ann.adminPath() + "/state?" + query))
        .value()
        .findValuesAsString("value");
  }

  private String firstIn(String ranking) {
    JsonNode status = edge().insist(Call.of("GET", "/v1/admin/status")).value();
    return status.at("/traffic/" + ranking + "/0/name").asString("");
  }

  private String tenure(int exitCode, String... arguments) {
    try (Program program = start(arguments)) {
      assertThat(program.awaitExit()).as(program.output()).isEqualTo(exitCode);
      return program.output();
    }
  }

  private Program start(String... arguments) {
    var command = new ArrayList<>(List.of(arguments));
    command.add("--url=" + edge().url());
    command.add("--ca=" + cluster.folder().resolve("security/ca/ca.crt"));
    command.add("--admin-token-file=" + cluster.folder().resolve("security/admin.token"));
    return Program.tenure(work.resolve("command-%d.log".formatted(++commands)), command);
  }
}
