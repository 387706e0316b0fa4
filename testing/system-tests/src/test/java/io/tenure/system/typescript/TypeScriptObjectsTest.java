package io.tenure.system.typescript;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.TestJars;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Json;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import io.tenure.testkit.Reply;
import io.tenure.testkit.Signals;
import io.tenure.testkit.Socket;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The objects of typescript/test/zoo run beside a Java one. All of them live on one host. */
@Order(2)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class TypeScriptObjectsTest {
  private final Path folder = Clusters.emptyFolder("typescript");
  private final String zoo = TypeScriptProjects.build(TypeScriptProjects.ZOO, "typescript-build");
  private final Path jar = TestJars.write(folder.resolve("banker.jar"), Map.of(), Banker.class);

  @AutoClose
  private final Cluster cluster = Clusters.startIn(folder, "--app=" + zoo, "--app=" + jar);

  private final Node host = cluster.node("a-node-1");
  private final Client edge = cluster.edge("a");

  TypeScriptObjectsTest() throws IOException {}

  @Test
  @Order(1)
  void javaAndTypeScriptCallEachOther_inOneTransaction() {
    String relay =
        """
        {"type": "banker", "method": "pay", "args": {"to": "bob", "amount": 7, "regrets": %s}}\
        """;

    assertThat(call("wallet/ann/relay", relay.formatted(false)).body()).isEqualTo("107");
    assertThat(call("wallet/ann/relay", relay.formatted(true)).body()).contains("Rejected");
    assertThat(call("wallet/bob/balance", "").body()).isEqualTo("107");
  }

  @Test
  @Order(1)
  void argumentsInAQueryOrAnOddBody_areReadAsForJava() {
    Reply echo = edge.insist(new Name("questionnaire", "q").get("echo?text=5&count=5&any=%5B1%5D"));

    assertThat(echo.value()).isEqualTo(Json.parse("{\"text\": \"5\", \"count\": 5, \"any\": [1]}"));
    assertThat(call("questionnaire/q/echo", "\ufeff{}").body()).isEqualTo("{}");
    assertThat(call("questionnaire/q/echo", "text=5").body()).contains("not a URL-encoded form");
    assertThat(call("questionnaire/q/echo", "{\"ratio\": 1e999}").status()).isEqualTo(400);
  }

  @Test
  @Order(1)
  void codePrintsAndThrows_theLogHasItsLines() {
    call("rogue/printer/print", "").value();

    assertThat(call("shelf/thrower/add", "{\"fails\": true}").body()).doesNotContain("a secret");
    Patience.await("the log")
        .untilAsserted(
            () ->
                assertThat(host.log())
                    .content()
                    .contains("[rogue/printer print] through the console", "straight to standard")
                    .containsPattern("RangeError: a secret\n.* at Shelf.add \\(src/shelf.ts:\\d+"));
  }

  @Test
  @Order(1)
  void theApplicationIsDescribed_itHasBothLanguagesButNoInternalMethod() {
    String document = edge.insist(Call.of("GET", "/v1/openapi.json")).body();

    assertThat(document)
        .contains("banker/{object}/pay", "questionnaire/{object}/echo", "/v1/http/vault/")
        .doesNotContain("stamp");
  }

  @Test
  @Order(2)
  void turnsNeverEnd_theyAreStoppedAndOthersAreServedMeanwhile() {
    assertThat(call("rogue/bystander/add", "").body()).isEqualTo("1");
    List<CompletableFuture<Reply>> endless =
        Stream.of("loop", "chain", "regex").map(name -> harmAside("rogue", name)).toList();

    int served = 1;
    while (endless.stream().noneMatch(CompletableFuture::isDone)) {
      assertThat(call("rogue/bystander/add", "").value().intValue()).isEqualTo(++served);
    }

    assertThat(served).isGreaterThan(10);
    endless.forEach(reply -> assertThat(reply.join().body()).contains("ran for more than 5000 ms"));
  }

  @Test
  @Order(2)
  void callsWaitTogether_theyRunInBatchesAndGiveWhatTheyWouldAlone() {
    List<String> kinds = new ArrayList<>(Collections.nCopies(400, "plain"));
    for (int i = 20; i < 360; i += 60) {
      kinds.set(i, "asks");
      kinds.set(i + 20, "rejects");
      kinds.set(i + 40, "forgetsAwait");
    }
    kinds.set(kinds.size() - 1, "loops");
    int count = 0;
    int batched = 0;
    try (Socket socket = edge.open(new Name("tally", "busy"))) {
      for (int first = 0; first < kinds.size(); first += 25) {
        for (int id = first; id < first + 25; id++) {
          // Each burst repeats one key. That call is answered without a turn, after its batch.
          int key = id % 25 == 10 ? id - 1 : id;
          socket.call(id, "step", "{\"kind\": \"%s\"}".formatted(kinds.get(key)), "key-" + key);
        }
        Map<Integer, JsonNode> answers = new TreeMap<>();
        Stream.generate(socket::nextAnswer)
            .limit(25)
            .forEach(it -> answers.put(it.get("id").intValue(), it));
        for (JsonNode answer : answers.values()) {
          int id = answer.get("id").intValue();
          boolean isRepeat = id % 25 == 10;
          if (isRepeat || List.of("plain", "asks").contains(kinds.get(id))) {
            count += isRepeat ? 0 : 1;
            assertThat(answer.at("/value/counts"))
                .as("%s", answer)
                .hasToString("[%1$d,%1$d,%1$d]", count);
          } else {
            assertThat(answer.has("error")).as("%s", answer).isTrue();
          }
          batched += answer.at("/value/isBatched").asBoolean(false) ? 1 : 0;
        }
      }
    }
    assertThat(batched).isPositive();
  }

  @Test
  @Order(2)
  void singleCallsAlternateWithBatches_aCacheThatTheBuildMissesLosesNoWrite() {
    List<Integer> totals = new ArrayList<>();
    try (Socket socket = edge.open(new Name("memo", "busy"))) {
      for (int round = 0; round < 20; round++) {
        int calls = round % 2 == 0 ? 1 : 25;
        for (int id = totals.size(); id < totals.size() + calls; id++) {
          socket.call(id, "add", "{}", "key-" + id);
        }
        for (int i = 0; i < calls; i++) {
          totals.add(socket.nextAnswer().get("value").intValue());
        }
      }
    }
    assertThat(totals).doesNotHaveDuplicates().contains(totals.size());
  }

  @Test
  @Order(2)
  void aTurnLeavesAStuckQueueOrALoop_noLaterTurnFailsForIt() {
    assertThat(call("rogue/untidy/queueTask", "{\"fails\": true}").body()).contains("RangeError");
    assertThat(call("rogue/untidy/queueTask", "{\"fails\": false}").body()).isEqualTo("null");

    call("rogue/untidy/leaveLoop", "").value();
    assertThat(call("rogue/untidy/wakeAndWait", "").body()).isEqualTo("[]");

    for (String harm : List.of("loop", "chain")) {
      call("rogue/untidy/leaveHarm", "{\"name\": \"%s\"}".formatted(harm)).value();
      assertThat(call("rogue/untidy/wakeAndWait", "").body()).as(harm).isEqualTo("[]");
    }
  }

  @Test
  @Order(3)
  void turnsFillOrEndTheirProcess_eachFailsAloneAndEarnsAStrike() {
    for (String harm : List.of("objects", "buffers", "split", "recurse", "exit", "abort")) {
      assertThat(harmAside("rogue", harm).join().body()).as(harm).contains("object_failed");
      assertThat(call("rogue/%s/get".formatted(harm), "").body()).as(harm).isEqualTo("0");
    }
    harmAside("rogue", "abort").join();
    harmAside("rogue", "abort").join();

    assertThat(call("rogue/abort/add", "").body()).contains("quarantined");
    assertThat(call("rogue/survivor/add", "").body()).isEqualTo("1");
  }

  @Test
  @Order(4)
  void effectsBlockOrEndTheirProcess_othersStillFinish() {
    call("errand/before/nap", "{\"millis\": 1000}").value();
    harmAside("errand", "loop").join().value();
    call("errand/after/nap", "{\"millis\": 1}").value();

    for (String name : List.of("before", "after")) {
      Patience.await(name)
          .until(() -> call("errand/%s/outcome".formatted(name), "").body().equals("\"done\""));
    }
    harmAside("errand", "abort").join().value();
    Patience.await("the failed attempt")
        .until(
            () -> Files.readString(host.log()).contains("an effect of errand failed: it ran out"));
  }

  @Test
  @Order(5)
  void anIdleWorkerIsKilled_noCallIsLostOrDoubled() {
    long worker = call("rogue/orphan/print", "").value().longValue();
    assertThat(call("rogue/orphan/add", "").body()).isEqualTo("1");

    Signals.kill(host.process().children().filter(it -> it.pid() == worker).toList());

    assertThat(call("rogue/orphan/add", "").body()).isEqualTo("2");
  }

  /** One of the workers is still in the loop of an effect, and so never reads its pipe. */
  @Test
  @Order(6)
  void theHostIsKilled_itsWorkersEndAndACaughtMissWritesNothing() {
    ObjectNode items = Json.object().put("z", 41);
    IntStream.range(0, 500).forEach(i -> items.put("filler" + i, "x".repeat(1_000)));
    call("shelf/large/put", Json.object().set("items", items).toString()).value();
    List<ProcessHandle> workers = host.process().children().toList();

    Signals.kill(List.of(host.process()));

    assertThat(workers).hasSizeGreaterThan(1);
    Patience.await("the workers' end").until(() -> workers.stream().noneMatch(Signals::isRunning));
    Call count = new Name("shelf", "large").post("countCarelessly", "{\"key\": \"z\"}");
    assertThat(cluster.edge("b").insist(count.withKey("once")).body()).isEqualTo("42");
  }

  @Test
  @Order(7)
  void aHostLacksNode_itSaysSoAndADeployChangesNothing() {
    List<String> command = new ArrayList<>(List.of("env", "TENURE_NODE=" + folder.resolve("none")));
    command.addAll(host.command());
    String advice = "need Node 20 or later on every host";
    try (Program refused = Program.start(folder.resolve("refused.log"), command)) {
      assertThat(refused.awaitExit()).isNotZero();
      assertThat(refused.output()).contains(advice).doesNotContain("\tat ");
    }
    int app = command.indexOf(command.stream().filter(it -> it.endsWith(".zip")).findFirst().get());
    command.subList(app - 1, app + 1).clear();

    try (var _ = Program.start(folder.resolve("without-node.log"), command)) {
      Patience.await("the host").ignoreExceptions().until(() -> edge.get("/readyz").isOk());
      List<String> deploy = List.of("deploy", zoo, jar.toString(), "--url=" + edge.url());
      try (Program refused = Program.tenure(folder.resolve("deploy.log"), deploy)) {
        assertThat(refused.awaitExit()).isOne();
        assertThat(refused.output()).contains("a-node-1", advice);
      }
      assertThat(cluster.node("b-node-1").log())
          .content()
          .doesNotContainPattern("Running deployment [1-9]");
    }
  }

  private CompletableFuture<Reply> harmAside(String type, String harm) {
    return CompletableFuture.supplyAsync(
        () -> call("%s/%s/harm".formatted(type, harm), "{\"name\": \"%s\"}".formatted(harm)),
        Thread::startVirtualThread);
  }

  /** The target is "type/name/method". */
  private Reply call(String target, String arguments) {
    String[] parts = target.split("/", -1);
    return edge.insist(
        new Name(parts[0], parts[1]).post(parts[2], arguments).withKey(Keys.timed()));
  }
}
