package io.tenure.system.faults;

import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.assertEvent;
import static io.tenure.system.Quillroom.assertHello;
import static io.tenure.system.Quillroom.assertJson;
import static io.tenure.system.Quillroom.post;
import static io.tenure.system.Quillroom.totalOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.Increments;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import io.tenure.testkit.Reply;
import io.tenure.testkit.Socket;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Whole regions die: owner, shard leader, directory partition and coordinator in one instant. */
@Order(0)
class RegionLossTest extends FaultTest {
  RegionLossTest() {
    super(Clusters.start("region-loss", Clusters.FAR_APART));
  }

  /** Losing region a is the worst case: the two that remain are 150 ms apart. */
  @Test
  void homeRegionIsKilled_theOthersServeWithin10sAndNothingIsLost() {
    try (Increments increments = incrementsThrough("b", "c")) {
      assertRecovers(
          () -> cluster.kill(cluster.region("a")),
          () -> increments.addOne(cluster.edge("b"), Keys.timed()));

      for (int i = 0; i < 6; i++) {
        Call toNewName = add(Name.fresh("counter"), 1).withKey(Keys.timed());
        assertJson(cluster.edge("c").insistWithin(PROMISED_RECOVERY, toNewName).value(), "1");
      }
      assertLeadershipAndObjectGoHome(increments.counter());
      assertEachAppliedOnceAndInTime(increments);
    }
  }

  @Test
  void everythingIsKilledAndRestarted_nothingIsLost() {
    Name chat = Name.fresh("chat");
    Call firstPost = post(chat, "kept").withKey(Keys.timed());
    Reply before = cluster.edge("c").insist(firstPost);
    try (Increments increments = incrementsThrough("a", "b", "c")) {
      cluster.kill(cluster.nodes());
      cluster.restartTheDead();

      increments.awaitMore(20);
      increments.finishAndAssertEachAppliedOnce();
    }
    Reply after = cluster.edge("a").insistWithin(PROMISED_RECOVERY, firstPost);
    assertJson(after.value(), "{\"seq\": 1}");
    assertThat(after.epoch()).isGreaterThan(before.epoch());
    try (Socket socket = cluster.edge("b").openAfter(chat, 0)) {
      assertHello(socket, 0);
      assertThat(assertEvent(socket, 1).get("text").stringValue()).isEqualTo("kept");
    }
  }

  @Test
  void twoRegionsAreGone_nothingIsAcknowledgedAndTheErrorsSayToRetry() {
    Name counter = Name.fresh("counter");
    Client edge = cluster.edge("a");
    edge.insist(add(counter, 1).withKey(Keys.timed())).value();
    Call write = add(counter, 1).withKey(Keys.timed());

    cluster.kill(Stream.of("b", "c").flatMap(region -> cluster.region(region).stream()).toList());
    var replies = Stream.of(write, counter.get("get").byQuorum()).map(edge::sendAsync).toList();

    for (Reply reply : replies.stream().map(CompletableFuture::join).toList()) {
      assertThat(reply.status() + " " + reply.json().path("code").asString())
          .isIn("503 unavailable", "504 timeout");
      assertThat(reply.isRetryable()).isTrue();
      assertThat(reply.header("Retry-After")).isPresent();
    }
    cluster.restartTheDead();
    assertJson(edge.insistWithin(PROMISED_RECOVERY, write).value(), "2");
    assertThat(totalOf(counter, edge)).isEqualTo(2);
  }

  /** The coordinators wait for the same reason as the shards, so nobody has the whole picture. */
  @Test
  void aSurvivorRestartsWhileARegionIsGone_statusAndReadyzSayWhatWaitsAndWhatToDo() {
    Client edge = cluster.edge("a");
    Node restarted = cluster.region("b").getFirst();
    String command = "./tenure vouch --node " + restarted.client().url();

    cluster.kill(cluster.region("c"));
    restarted.kill();
    restarted.restart();

    Patience.await("the edge's verdict")
        .until(
            () -> edge.get("/readyz/edge"),
            reply -> reply.status() == 503 && reply.body().contains("reached no leader"));
    Patience.await("the way out")
        .ignoreException(UncheckedIOException.class)
        .until(() -> restarted.client().get("/readyz").body(), body -> body.contains(command));
    assertThat(status(edge, 1)).contains("No coordinator", "Out of service for", command);

    cluster.restartTheDead();
    Patience.await("no problems")
        .until(() -> edge.get("/v1/admin/status").value().get("problems").isEmpty());
    assertThat(status(edge, 0)).doesNotContain("Out of service");
  }

  private static String status(Client node, int exitCode) {
    Path log = Clusters.emptyFolder("region-loss-status").resolve("status.log");
    try (Program program = Program.tenure(log, List.of("status", "--url=" + node.url()))) {
      assertThat(program.awaitExit()).as(program.output()).isEqualTo(exitCode);
      return program.output();
    }
  }

  @Test
  void callsPileUpWhileTwoRegionsAreFrozen_theExcessIsRefusedAndNotApplied() {
    Name counter = Name.fresh("counter");
    int calls = 100;
    List<Node> others =
        cluster.nodes().stream().filter(node -> !node.region().equals("a")).toList();
    try (Socket socket = cluster.edge("a").open(counter)) {
      var answers = new ArrayList<JsonNode>();
      others.forEach(Node::freeze);
      try {
        IntStream.range(0, calls).forEach(id -> socket.send(heavyIncrement(id)));
        answers.add(socket.nextAnswer());
      } finally {
        others.forEach(Node::thaw);
      }
      Stream.generate(socket::nextAnswer).limit(calls - 1).forEach(answers::add);

      JsonNode refusal = answers.getFirst().required("error");
      assertThat(refusal.get("status") + " " + refusal.get("code").stringValue())
          .isEqualTo("429 overloaded");
      assertThat(refusal.get("retryable").booleanValue()).isTrue();
      assertThat(refusal.get("applied").stringValue()).isEqualTo("no");
      long applied = answers.stream().filter(answer -> answer.has("value")).count();
      long notApplied =
          answers.stream()
              .filter(answer -> answer.at("/error/applied").asString().equals("no"))
              .count();
      assertThat(totalOf(counter, cluster.edge("b"))).isBetween(applied, calls - notApplied);
    }
  }

  /** Padding makes the call heavy to hold, but not to store. */
  private static String heavyIncrement(int id) {
    return "{\"t\":\"call\",\"id\":%d,\"method\":\"add\",\"args\":{\"by\":1%s}}"
        .formatted(id, " ".repeat(1_000_000));
  }
}
