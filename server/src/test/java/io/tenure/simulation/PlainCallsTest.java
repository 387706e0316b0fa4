package io.tenure.simulation;

import static io.tenure.simulation.Actor.add;
import static io.tenure.simulation.Actor.call;
import static io.tenure.simulation.Actor.deed;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.simulation.Actor.Deed;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that are saved at once: independent ones, and those of older hosts. */
class PlainCallsTest {
  private final Stage stage = new Stage();

  @Test
  void turnIsRejected_itsIndependentCallsStay_andItsClientIsToldSo() {
    for (int attempt = 0; attempt < 2; attempt++) {
      Result result =
          stage.await(
              "a",
              "key",
              add(),
              addTo("d"),
              call("b", add(), addTo("d")),
              call("c", addTo("d")),
              deed("reject"));

      assertThat(result.code()).isEqualTo(Code.REJECTED);
      assertThat(result.mayHaveApplied()).isTrue();
    }
    assertThat(stage.totals()).isEqualTo("0 0 0 3");
  }

  @Test
  void clientUsesTheKeyOfAnIndependentCall_itIsNotGivenTheAnswerThatTheObjectGot() {
    stage.await("a", "key", addTo("b"));

    Result replay = stage.await("b", stage.lastCalls.get("play").getKey(), add());

    assertThat(replay.code()).isEqualTo(Code.KEY_REUSED);
  }

  @Test
  void twoRootsHaveTheSameKey_eachMakesItsOwnCall() {
    stage.await("a", "key", call("c", addTo("d")));
    stage.await("b", "key", call("c", addTo("d")));

    assertThat(stage.totals()).isEqualTo("0 0 0 2");
  }

  @ParameterizedTest
  @CsvSource({"false, 1 0 1 1", "true, 2 0 1 3"})
  void turnIsRetriedByAnotherOwner_onlyACallWithOtherArgumentsIsNew(
      boolean changes, String totals) {
    Deed[] script = {call("b", addTo("c")), deed("pass total", "d")};
    stage.play("a", add());
    stage.loseAnswersOf("d", "addMany");
    assertThat(stage.await("a", "key", script).code()).isEqualTo(Code.TIMEOUT);
    stage.crash(stage.hostOf("a"));
    stage.mend();
    stage.play("a", deed(changes ? "add" : "emit"));

    assertThat(stage.await("a", "key", script).code()).isEqualTo(Code.OK);
    assertThat(stage.totals()).isEqualTo(totals);
  }

  @Test
  void retryIsRejectedBeforeItGetsToTheCalleesIndependentCall_itStillDoesNotSayNotApplied() {
    Deed[] script = {deed("reject if zero"), call("b", addTo("c"))};
    stage.play("a", add());
    stage.loseAnswersOf("c", "play");
    assertThat(stage.await("a", "key", script).code()).isEqualTo(Code.TIMEOUT);
    stage.crash(stage.hostOf("a"));
    stage.play("a", deed("delete"));

    Result retry = stage.await("a", "key", script);

    assertThat(retry.code()).isEqualTo(Code.REJECTED);
    assertThat(retry.mayHaveApplied()).isTrue();
  }

  @Test
  void alarmThrows_eachAttemptMakesANewCall() {
    stage.play("a", deed("alarm", addTo("b"), deed("reject if zero")));
    stage.world.runFor(5500);
    stage.play("a", add());
    stage.world.runFor(20_000);

    assertThat(stage.read("a", "attempts"))
        .isEqualTo("[" + stage.read("b", "total") + "]")
        .isNotEqualTo("[1]");
    assertThat(stage.rowsLeft()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"alarm", "send"})
  void savedWorkTimesOutAndFailsOverForLongerThanTheKeyWindow_itsCallAppliesOnce(String kind) {
    stage.loseAnswersOf("b", "play");
    stage.play("a", deed(kind, "a", addTo("b"), add()));
    stage.world.runFor(200_000);
    stage.crash(stage.hostOf("a"));
    stage.mend();
    stage.world.runFor(200_000);

    assertThat(stage.totals()).isEqualTo("1 1 0 0");
    assertThat(stage.rowsLeft()).isZero();
  }

  @Test
  void independentCallNeedsAnObjectThatItsTurnHasLocked_itFailsAtOnce() {
    assertThat(stage.await("a", "", call("c", add()), call("b", addTo("c"))).value().toStringUtf8())
        .contains("this turn has locked that object");
    assertThat(
            stage.play(
                "a", call("c", add()), deed("call independently", "b", deed("try", "c", add()))))
        .isEqualTo("cycle");
    assertThat(stage.totals()).isEqualTo("0 0 1 0");
  }

  @Test
  void onlyARolledBackCallHasLockedTheObject_anIndependentCallGetsIt() {
    stage.play("a", deed("try", "b", call("c", add()), deed("reject")), addTo("c"));

    assertThat(stage.totals()).isEqualTo("0 0 1 0");
  }

  @Test
  void twoTurnsCallEachOtherIndependently_bothSucceedOnce() {
    List<Result> first = stage.start("a", deed("read", "c"), addTo("b"));
    List<Result> second = stage.start("b", addTo("d"), addTo("d"), addTo("a"));
    stage.world.runFor(3000);

    assertThat(stage.count("tenure.host.transaction.conflicts")).isPositive();
    assertThat(List.of(first.getFirst().code(), second.getFirst().code())).containsOnly(Code.OK);
    assertThat(stage.totals()).isEqualTo("1 1 0 2");
  }

  @Test
  void manyTurnsCallOneObjectIndependently_noneWaitsForAnothersCommit() {
    stage.bench.cluster.fixedTurnNanos = 100_000;
    List<List<Result>> turns =
        IntStream.range(0, 300).mapToObj(i -> stage.start("root" + i, addTo("a"))).toList();
    stage.world.runFor(3000);

    assertThat(turns).allMatch(it -> it.size() == 1 && it.getFirst().code() == Code.OK);
    assertThat(stage.totals()).isEqualTo("300 0 0 0");
  }

  @Test
  void olderHostsBeganTheTurn_itsRetryAfterARestartPaysOnce() {
    Deed[] script = {call("d", add()), call("b", call("c", add()), add()), add()};
    stage.loseAnswersOf("c", "play");
    FirstFormat.withOlderCallers(
        stage.bench,
        () -> {
          assertThat(stage.await("a", "key", script).code()).isEqualTo(Code.TIMEOUT);
          stage.world.runFor(10_000);
        });
    stage.mend();
    assertThat(stage.totals()).isEqualTo("0 0 1 1");
    stage.bench.restartHosts();

    assertThat(stage.await("a", "key", script).code()).isEqualTo(Code.OK);
    assertThat(stage.totals()).isEqualTo("1 1 1 1");
  }

  private static Deed addTo(String name) {
    return deed("call independently", name, add());
  }
}
