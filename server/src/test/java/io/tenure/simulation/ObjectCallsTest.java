package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.wire.Call;
import io.tenure.wire.Reply;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ObjectCallsTest {
  private static final String A = "dialer/a";

  private final Workbench bench = new Workbench(1, Dialer.class);
  private final World world = bench.world;

  @Test
  void turnCallsTheSameMethodTwice_eachCallAppliesOnce() {
    assertThat(bench.call(A, "addTwice", Map.of("to", "b", "by", 5))).hasToString("[5,10]");
    assertThat(total("b")).isEqualTo(10);
  }

  @Test
  void calleeRejects_theClientGetsItsCodeAndData() {
    Result result = bench.await(A, "addTwice", Map.of("to", "b", "by", -1), "");

    assertThat(result.explanation())
        .isEqualTo(new Result.Explanation("only more", "negative", "{\"by\":-1}"));
  }

  @Test
  void argumentIsTheTime_everyRunSeesTheSame_butARandomOneFailsTheTurn() {
    assertThat(bench.call(A, "addTheTime", Map.of("to", "b")).asLong()).isEqualTo(total("b"));
    assertThat(failureOf("addAtRandom", Map.of("to", "c"))).contains("must repeat its calls");
  }

  @Test
  void turnIsReadOnly_itMayCallOnlyReadOnlyMethods() {
    String method = "readThenCall";
    assertThat(bench.call(A, method, Map.of("to", "b", "writes", false)).asLong()).isZero();
    assertThat(failureOf(method, Map.of("to", "b", "writes", true))).contains("is not @ReadOnly");
    assertThat(total("b")).isZero();
  }

  @Test
  void turnHasWritten_itMayCallAMethodThatWrites() {
    bench.call(A, "writeThenCall", Map.of("to", "b", "writes", true));

    assertThat(List.of(total("a"), total("b"))).containsExactly(7L, 1L);
  }

  @Test
  void calleeIsToldTheCallingObject_andNoClient() {
    assertThat(byName("dialer", "who")).isEqualTo("\"dialer/a Optional.empty\"");
    assertThat(bench.call(A, "who", Map.of()).asString()).startsWith("a client");
  }

  @Test
  void callNamesNothingThatClientsCouldCall_itFails() {
    assertThat(byName("nothing", "get")).isEqualTo("unknown_type");
    assertThat(byName("dialer", "nothing")).isEqualTo("unknown_method");
    assertThat(byName("dialer", "add")).isEqualTo("bad_request");
    assertThat(failureOf("byName", Map.of("type", "dialer", "method", "delete()")))
        .contains("cannot name");
  }

  @Test
  void chainComesBackToACaller_itFailsAtOnceAndNamesTheCycle() {
    long startMillis = bench.nowMillis();
    String outcome =
        bench.call(A, "along", Map.of("path", List.of("b", "c", "b"), "millis", 9000)).asString();

    assertThat(outcome).startsWith("cycle").endsWith("dialer/b -> dialer/c -> dialer/b");
    assertThat(bench.nowMillis() - startMillis).isLessThan(2500);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 5})
  void separateRequestsFormARing_allSucceedLongBeforeTheDeadline(int size) {
    List<String> outcomes = new ArrayList<>();
    for (int i = 0; i < size; i++) {
      bench.call("dialer/" + i, "add", Map.of("by", 1));
    }
    for (int i = 0; i < size; i++) {
      // The write keeps the call behind the output gate until every object is waiting.
      bench.send("dialer/" + i, "add", Map.of("by", 1), "", _ -> {});
    }
    bench.cluster.edges.getLast().freeze();
    for (int i = 0; i < size; i++) {
      var arguments = Map.of("path", List.of("" + (i + 1) % size), "millis", 9000);
      bench.send(
          "dialer/" + i, "along", arguments, "", it -> outcomes.add(it.value().toStringUtf8()));
    }
    world.runFor(2000);

    assertThat(outcomes).hasSize(size).containsOnly("\"ok\"");
    assertThat(conflicts()).isPositive();
  }

  @Test
  void calleeCannotBeReached_theCallTimesOutWithoutAStrike_andARetryStartsAfresh() {
    bench.call("dialer/far", "add", Map.of("by", 0));
    loseAnswersToObjects();
    long startMillis = bench.nowMillis();
    assertThat(bench.call(A, "along", Map.of("path", List.of("far"), "millis", 300)).asString())
        .startsWith("timeout");
    assertThat(bench.nowMillis() - startMillis).isLessThan(1500);

    Map<String, ?> arguments = Map.of("to", "far", "by", 5);
    Result first = bench.await(A, "addTwice", arguments, "key");
    assertThat(first.code()).isEqualTo(Code.TIMEOUT);
    assertThat(first.mayHaveApplied()).isTrue();
    assertThat(total("far")).isZero();

    bench.cluster.network.loses = _ -> false;
    assertThat(bench.await(A, "addTwice", arguments, "key").value().toStringUtf8())
        .isEqualTo("[5,10]");
    assertThat(bench.cluster.meters.counter("tenure.host.strikes").count()).isZero();
  }

  @Test
  void aClientRepeatsACallWhoseCalleeIsDown_anotherMethodWaitsForOnlyOneAttempt() {
    bench.call("dialer/far", "add", Map.of("by", 0));
    bench.call(A, "add", Map.of("by", 0));
    loseAnswersToObjects();
    for (int i = 0; i < 3; i++) {
      bench.send(A, "addOnce", Map.of("to", "far", "by", 5), "key", _ -> {});
      world.runFor(400);
    }
    long startMillis = bench.nowMillis();

    assertThat(bench.await(A, "add", Map.of("by", 1), "").value().toStringUtf8()).isEqualTo("1");
    assertThat(bench.nowMillis() - startMillis).isLessThan(5000);
  }

  @Test
  void retryOfATimedOutCallCrossesAnother_bothSucceed() {
    bench.call("dialer/b", "add", Map.of("by", 0));
    loseAnswersToObjects();
    Map<String, ?> arguments = Map.of("to", "b", "by", 5);
    assertThat(bench.await(A, "addOnce", arguments, "key").code()).isEqualTo(Code.TIMEOUT);

    bench.cluster.network.loses = _ -> false;
    bench.cluster.edges.getLast().freeze();
    List<String> outcomes = new ArrayList<>();
    // These writes keep both calls behind the output gate until both objects are waiting.
    bench.send(A, "add", Map.of("by", 0), "", _ -> {});
    bench.send("dialer/b", "add", Map.of("by", 0), "", _ -> {});
    bench.send(A, "addOnce", arguments, "key", it -> outcomes.add(it.value().toStringUtf8()));
    bench.send(
        "dialer/b",
        "along",
        Map.of("path", List.of("a"), "millis", 9000),
        "",
        it -> outcomes.add(it.value().toStringUtf8()));
    world.runFor(3000);

    assertThat(outcomes).containsExactlyInAnyOrder("5", "\"ok\"");
    assertThat(conflicts()).isPositive();
    assertThat(total("b")).isEqualTo(5);
  }

  @Test
  void clientUsesTheKeyOfAnObjectsCall_itIsNotGivenTheAnswerThatTheObjectGot() {
    List<String> keys = new ArrayList<>();
    bench.cluster.network.tap =
        message -> {
          if (message instanceof Call call && call.hasOrigin()) {
            keys.add(call.getKey());
          }
        };
    FirstFormat.withOlderCallers(
        bench, () -> bench.await(A, "addOnce", Map.of("to", "b", "by", 5), "key"));

    Result replay = bench.await("dialer/b", "add", Map.of("by", 5), keys.getLast());

    assertThat(replay.code()).isEqualTo(Code.KEY_REUSED);
  }

  /** The calls arrive and run, but their answers do not come back. */
  private void loseAnswersToObjects() {
    Set<Long> ids = new HashSet<>();
    bench.cluster.network.loses =
        message -> {
          if (message instanceof Call call && call.hasOrigin()) {
            ids.add(call.getId());
          }
          return message instanceof Reply reply && ids.contains(reply.getId());
        };
  }

  private double conflicts() {
    return bench.cluster.meters.counter("tenure.host.transaction.conflicts").count();
  }

  private long total(String name) {
    return bench.call("dialer/" + name, "get", Map.of()).asLong();
  }

  private String byName(String type, String method) {
    return bench.call(A, "byName", Map.of("type", type, "method", method)).asString();
  }

  private String failureOf(String method, Map<String, ?> arguments) {
    Result result = bench.await(A, method, arguments, "");
    assertThat(result.code()).isEqualTo(Code.OBJECT_FAILED);
    return result.value().toStringUtf8();
  }
}
