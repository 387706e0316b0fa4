package io.tenure.system.apps;

import static io.tenure.system.Problems.assertRefused;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.TestJars;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Credentials;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import tools.jackson.databind.JsonNode;

/**
 * One story, with security on. Messages fail while their sender's owner dies. The sender is moved
 * and deleted, and the cluster is restored from a backup. An operator then has them delivered.
 */
@Order(3)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DeadLettersTest {
  /** More than one request takes. */
  private static final int LETTERS = 300;

  private static final String SENDER = "courier/team/ann + 1";

  private final Path work = Clusters.emptyFolder("dead-letters-commands");
  private final Path app = TestJars.write(work.resolve("courier.jar"), Map.of(), Courier.class);
  private final Name sender = new Name("courier", "team/ann + 1");
  private final Name receiver = new Name("courier", "bob");
  private final String letters = sender.adminPath() + "/dead-letters";
  @AutoClose private Cluster cluster = Clusters.start("dead-letters", "--secure", "--app=" + app);

  DeadLettersTest() throws IOException {}

  @Test
  @Order(1)
  void messagesFailWhileTheSendersOwnerDies_eachIsKeptOnce() {
    String post = "{\"to\": \"bob\", \"count\": %d}".formatted(LETTERS);
    cluster.node(edge().insist(sender.post("post", post).withKey(Keys.timed())).owner()).kill();
    cluster.restartTheDead();
    awaitCount(LETTERS);

    JsonNode page = edge().insist(Call.of("GET", letters + "?after=1&limit=2")).value();
    assertThat(page.findValuesAsString("parcel")).containsExactly("parcel 2", "parcel 3");
    assertThat(page.get("next").asInt()).isEqualTo(3);
    assertThat(page.at("/letters/0/failure/code").asString()).isEqualTo("closed");
    assertThat(tenure(0, "dead-letters", "list"))
        .contains(SENDER + " 300: take to courier/bob failed at", "closed: nobody is at home");
  }

  @Test
  @Order(2)
  void callerIsNoFullOperator_itSeesNoPayloadAndChangesNothing() throws IOException {
    String client = Credentials.at(edge().url()).orElseThrow().authorizationFor(sender.path());
    String monitor = UUID.randomUUID().toString();
    Path tokens = cluster.folder().resolve("security/admin.token");
    Files.writeString(tokens, monitor + " read-only\n", APPEND);
    Call senders = Call.of("GET", "/v1/admin/dead-letters");
    Patience.await("the new token")
        .until(() -> edge().send(as("Bearer " + monitor, senders)).body().contains(SENDER));

    for (Call call :
        List.of(
            Call.of("GET", letters),
            Call.of("DELETE", letters + "/1"),
            Call.of("POST", letters + "/1/resend"))) {
      assertRefused(edge().send(as(client, call)), 401, "unauthenticated");
      assertRefused(edge().send(as("Bearer " + monitor, call)), 403, "forbidden");
      assertRefused(
          edge().send(call.withHeader("Origin", "https://evil.example")), 403, "forbidden");
    }
    assertRefused(edge().send(sender.post("deadLetters()", "")), 404, "unknown_method");
  }

  @Test
  @Order(3)
  void operatorMistypes_nothingIsDiscardedOrCreated() {
    for (String ids : List.of("0", "5-2", "all", "1-301")) {
      Call discard = Call.of("DELETE", letters + "/" + ids).withKey("unused");
      assertRefused(edge().insist(discard), 400, "bad_request");
    }
    assertThat(tenure(2, "dead-letters", "discard", SENDER)).contains("or --all");
    assertThat(tenure(0, "dead-letters", "list", "courier/typo")).contains("no dead letters");

    assertThat(edge().get(new Name("courier", "typo").adminPath()).json().hasNonNull("shard"))
        .isFalse();
    awaitCount(LETTERS);
  }

  @Test
  @Order(4)
  void senderIsMovedAndDeletedAndTheClusterRestored_statusCountsItsLettersWhileItIsDormant() {
    Call move = Call.of("POST", sender.adminPath() + "/move").withBody("{\"home\": \"c\"}");
    edge().insist(move.withKey("unused")).value();
    edge().insist(Call.of("DELETE", sender.adminPath()).withKey("delete")).value();
    String backup = work.resolve("backup").toString();
    tenure(0, "backup", backup);
    cluster.close();
    cluster =
        Clusters.start("dead-letters-restored", "--secure", "--app=" + app, "--await-restore");
    tenure(0, "restore", backup, "--replace");

    awaitCount(LETTERS);
    assertThat(tenure(0, "status")).contains("1 object has 300 dead letters");
    assertThat(cluster.admin().placementOf(sender).owner()).isEmpty();
  }

  @Test
  @Order(5)
  void operatorDiscardsSomeAndResendsTheRestTwice_thoseArriveOnceAndInOrder() {
    edge().insist(receiver.post("open", "").withKey(Keys.timed())).value();

    assertThat(tenure(0, "dead-letters", "discard", SENDER, "1", "2-10"))
        .contains("It has 290 dead letters left");
    assertThat(tenure(0, "dead-letters", "list", SENDER, "--json").lines()).hasSize(290);
    tenure(0, "dead-letters", "resend", "--all");
    edge().insist(Call.of("POST", letters + "/1-300/resend").withKey("unused")).value();
    edge().insist(sender.post("post", "{\"to\": \"bob\", \"count\": 1}").withKey("last")).value();

    List<String> expected =
        IntStream.concat(IntStream.rangeClosed(11, LETTERS), IntStream.of(1))
            .mapToObj(i -> "parcel " + i + " from " + sender.name())
            .toList();
    Patience.await("the last parcel").until(() -> parcels().contains(expected.getLast()));
    assertThat(parcels()).isEqualTo(expected);
    awaitCount(0);
    assertThat(tenure(0, "dead-letters")).contains("There are no dead letters");
  }

  private Client edge() {
    return cluster.edge("a");
  }

  private List<String> parcels() {
    JsonNode parcels = edge().insist(receiver.get("parcels")).value();
    return parcels.valueStream().map(JsonNode::asString).toList();
  }

  private void awaitCount(int count) {
    Patience.await(count + " dead letters in the status")
        .until(
            () -> edge().insist(Call.of("GET", "/v1/admin/status")).value().get("deadLetters"),
            totals -> totals.get("count").asInt() == count);
  }

  private String tenure(int exitCode, String... arguments) {
    var command = new ArrayList<>(List.of(arguments));
    command.add("--url=" + edge().url());
    command.add("--ca=" + cluster.folder().resolve("security/ca/ca.crt"));
    command.add("--admin-token-file=" + cluster.folder().resolve("security/admin.token"));
    try (Program program = Program.tenure(work.resolve("commands.log"), command)) {
      assertThat(program.awaitExit()).as(program.output()).isEqualTo(exitCode);
      return program.output();
    }
  }

  private static Call as(String authorization, Call call) {
    return call.withHeader("Authorization", authorization);
  }
}
