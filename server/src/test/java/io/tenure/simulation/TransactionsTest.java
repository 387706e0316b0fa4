package io.tenure.simulation;

import static io.tenure.simulation.Actor.add;
import static io.tenure.simulation.Actor.call;
import static io.tenure.simulation.Actor.deed;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.Code;
import io.tenure.edge.Lane;
import io.tenure.edge.Result;
import io.tenure.simulation.Actor.Deed;
import io.tenure.wire.Address;
import io.tenure.wire.Methods;
import io.tenure.wire.Question;
import io.tenure.wire.SnapshotOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A turn and its calls are saved together or not at all. Each test steers into one hard case. */
class TransactionsTest {
  private final Stage stage = new Stage();
  private final World world = stage.world;

  @AfterEach
  void noRowOfATransactionIsLeft() {
    stage.mend();
    stage.totals();
    world.runFor(10_000);
    assertThat(stage.rowsLeft()).isZero();
  }

  @Test
  void callerCatchesARejection_thatCallsWholeSubtreeIsDropped_andReadsSeeTheRest() {
    String seen =
        stage.play(
            "a",
            add(),
            call("c", add()),
            deed("try", "b", add(), call("c", add()), call("d", add()), deed("reject")),
            deed("read", "c"),
            deed("read", "d"),
            call("b", call("c", add())));

    assertThat(seen).isEqualTo("rejected10");
    assertThat(stage.totals()).isEqualTo("1 0 2 0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void calleeEmitsSendsAndSetsAnAlarm_theseHappenOnlyIfTheRootReturns(boolean returns) {
    Result result =
        stage.await(
            "a",
            "key",
            call("b", deed("emit"), deed("send", "c", add())),
            call("b", deed("send", "c", add()), deed("alarm", add())),
            deed(returns ? "add" : "reject"));
    world.runFor(5000);

    assertThat(result.mayHaveApplied()).isEqualTo(returns);
    assertThat(stage.totals()).isEqualTo(returns ? "1 1 2 0" : "0 0 0 0");
    assertThat(stage.read("b", "events")).isEqualTo(returns ? "1" : "0");
  }

  @Test
  void calleeDeletesItself_laterCallsFindItEmpty_andARejectionBringsItBack() {
    stage.play("b", add(), add());
    stage.await("a", "", call("b", deed("delete")), deed("reject"));
    assertThat(stage.totals()).isEqualTo("0 2 0 0");

    assertThat(stage.play("a", call("b", deed("delete")), deed("read", "b"), call("b", add())))
        .isEqualTo("0");
    assertThat(stage.totals()).isEqualTo("0 1 0 0");
  }

  @Test
  void turnPassesTheKeyOfItsEffectToACall_everyRunHasTheSameKey() {
    Deed pass = deed("pass effect's key", "c");

    assertThat(stage.play("a", pass, call("b", pass), pass)).isEqualTo("truetruetrue");
  }

  @Test
  void twoCallsTogetherWouldOverfillTheCalleesOutbox_theSecondIsNotAdmitted() {
    Deed start = deed("try", "b", add(), deed("start 5 MB of effects"));

    assertThat(stage.play("a", start, start)).isEqualTo("timeout");
    assertThat(stage.totals()).isEqualTo("0 1 0 0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"call", "call independently"})
  void receiverCallsBackAndTheSendersOutboxIsFull_thatCallMayStillSend(String kind) {
    Deed callBack = call("d", deed(kind, "a", deed("send", "c", add())));
    stage.play("a", deed("send", "b", callBack), deed("send 9,999", "b"));
    world.runFor(120_000);

    assertThat(stage.totals()).isEqualTo("0 9999 1 0");
  }

  @Test
  void stepIsDropped_theCalleesPlainFieldsForgetIt() {
    stage.await("a", "", call("b", add()), deed("reject"));

    assertThat(stage.read("b", "addedInMemory")).isEqualTo("0");
  }

  @Test
  void timeoutIsCaught_theCallIsNeverApplied_norIsALateCopy() {
    stage.loseAnswersOf("b", "play");
    assertThat(stage.play("a", deed("try", "b", add(), call("c", add())), call("d", add())))
        .isEqualTo("timeout");
    stage.mend();
    stage.repeat(stage.lastCalls.get("play"));
    stage.repeat(stage.lastCalls.get(Methods.PREPARE));

    assertThat(stage.totals()).isEqualTo("0 0 0 1");
  }

  @Test
  void calleeFailsOverBetweenTwoCalls_theTurnStartsAfresh_andItsCodeCannotCatchThat() {
    stage.bench.home = "a";
    stage.play("slow");
    stage.loseAnswersOf("slow", "play");
    List<Result> results =
        stage.start(
            "a",
            call("b", add()),
            deed("try", "slow"),
            deed("try", "slow"),
            deed("try", "b", add()));
    world.runFor(700);
    stage.crash(stage.hostOf("b"));
    world.runFor(3000);
    stage.mend();
    world.runFor(6000);

    assertThat(results).map(it -> it.value().toStringUtf8()).containsExactly("\"\"");
    assertThat(stage.totals()).isEqualTo("0 2 0 0");
  }

  @Test
  void preparedCalleeHearsNoVerdict_itServesNobodyHoweverLongThatTakes() {
    commitUnheard(call("b", add()));
    world.runFor(120_000);
    Result read = stage.bench.await("actor/b", "total", Map.of(), "");
    stage.mend();

    assertThat(read.code().isRetryable()).isTrue();
    assertThat(stage.totals()).isEqualTo("0 1 0 0");
  }

  @Test
  void allHostsCrashAfterTheDecision_theCalleesMessageGoesOutAlthoughNobodyCallsEitherObject() {
    commitUnheard(call("b", deed("send", "c", add())));
    restartHosts();
    world.runFor(15_000);

    assertThat(stage.read("c", "total")).isEqualTo("1");
  }

  @Test
  void largeCommitIsPreparedAndItsHostCrashes_itIsAppliedWhole() {
    commitUnheard(call("b", deed("write 6 MB")), call("b", deed("write 6 MB")));
    restartHosts();

    assertThat(stage.read("b", "bulkChars")).isEqualTo("12000000");
  }

  @Test
  void callsTogetherWriteMoreThanACommitHolds_theLastOneFails() {
    Deed large = deed("try", "b", add(), deed("write 6 MB"));

    assertThat(stage.play("a", large, large, large)).isEqualTo("object_failed");
    assertThat(stage.totals()).isEqualTo("0 2 0 0");
  }

  @Test
  void rootIsDeletedAndBothObjectsMoveBeforeTheVerdict_theCalleeStillAppliesIt() {
    commitUnheard(add(), call("b", add()));
    stage.bench.call("actor/a", Methods.DELETE, Map.of());
    Lane lane = stage.bench.cluster.laneOf(stage.bench.cluster.edges.getFirst());
    lane.move("actor/a", "c", _ -> {});
    lane.move("actor/b", "a", _ -> {});
    world.runFor(8000);
    assertThat(Stream.of("actor/a", "actor/b").map(stage.bench.cluster::regionOf))
        .containsExactly("c", "a");
    stage.mend();

    assertThat(stage.totals()).isEqualTo("0 1 0 0");
  }

  @Test
  void operatorDeletesAPreparedCallee_theDeletionFollowsTheCommit() {
    commitUnheard(call("b", add()));
    List<Result> results = new ArrayList<>();
    stage.bench.send("actor/b", Methods.DELETE, Map.of(), "", results::add);
    world.runFor(2000);
    assertThat(results).isEmpty();
    stage.mend();
    world.runFor(8000);

    assertThat(results).map(Result::code).containsExactly(Code.OK);
    assertThat(stage.totals()).isEqualTo("0 0 0 0");
  }

  @ParameterizedTest
  @CsvSource({"play, true", "play, false", "prepare(), true", "prepare(), false"})
  void rootFreezesOrCrashesBeforeItDecides_itsCalleeServesAgainWithinTenSeconds(
      String unanswered, boolean freezes) {
    stage.loseAnswersOf("b", unanswered);
    stage.start("a", add(), call("b", add()));
    world.runFor(1000);
    SimNode root = stage.hostOf("a");
    if (freezes) {
      root.freeze();
    } else {
      stage.crash(root);
    }
    stage.loseCallsOf("play");

    assertThat(stage.read("b", "total")).isEqualTo("0");
    root.thaw();
    world.runFor(15_000);
    assertThat(stage.totals()).isEqualTo("0 0 0 0");
  }

  @Test
  void rootCannotBeReachedAtAll_anUnpreparedCalleeLetsGo() {
    stage.loseCallsOf(Methods.VERDICT, Methods.INQUIRE);
    stage.await("a", "", call("b", add()), deed("reject"));

    assertThat(stage.read("b", "total")).isEqualTo("0");
  }

  @Test
  void rootsShardHoldsMessagesForABackup_theCalleeLearnsNoVerdictUntilThatEnds() {
    commitUnheard(call("b", add()));
    world.runFor(4000);
    Question snapshot =
        Question.newBuilder()
            .setSnapshot(SnapshotOrder.newBuilder().setAction(SnapshotOrder.Action.TAKE))
            .build();
    stage.bench.cluster.stores.forEach(
        it ->
            stage
                .network
                .outbox(Address.backupRelay("b-host"))
                .send(Address.replica(it.id(), 2), snapshot));
    world.runFor(700);
    stage.mend();
    List<Result> results = stage.start("b", add());
    world.runFor(3500);

    assertThat(results).isEmpty();
    assertThat(stage.totals()).isEqualTo("0 2 0 0");
  }

  @Test
  void alarmsCallEachOther_aConflictCountsAsNoAttempt() {
    stage.holdFirstCallUntilSecond();
    stage.start("a", deed("alarm", call("c", add()), call("c", add()), call("b", add())));
    stage.start(
        "b", deed("alarm", call("d", add()), call("a", add()), call("a", add()), call("c", add())));
    world.runFor(5000);

    assertThat(stage.count("tenure.host.transaction.conflicts")).isPositive();
    assertThat(stage.totals()).isEqualTo("2 1 3 1");
    assertThat(List.of(stage.read("a", "attempts"), stage.read("b", "attempts")))
        .containsOnly("[1]");
  }

  @Test
  void manyTurnsWantOneCallee_itsClientsGoBetween_andTheTimeoutsNameItAndTheRemedies() {
    stage.bench.home = "a";
    List<List<Result>> turns =
        IntStream.range(0, 100)
            .mapToObj(i -> stage.start("root" + i, call("agent" + i, call("b", add()))))
            .toList();
    world.runFor(2000);
    long sinceMillis = stage.bench.nowMillis();
    stage.play("b");
    assertThat(stage.bench.nowMillis() - sinceMillis).isLessThan(1500);
    world.runFor(12_000);

    List<Result> failed =
        turns.stream().map(List::getFirst).filter(it -> it.code() != Code.OK).toList();
    assertThat(failed)
        .hasSizeBetween(1, 95)
        .map(it -> it.value().toStringUtf8())
        .allMatch(it -> it.contains("actor/b is contended") && it.contains("independently()"));
    assertThat(stage.read("b", "total")).isEqualTo("" + (100 - failed.size()));
  }

  @Test
  void calleesTogetherMakeTooManyCallsThatWrite_theTurnFails() {
    Deed sixty = call("c", Collections.nCopies(60, call("d", add())).toArray(Deed[]::new));

    assertThat(stage.await("b", "", sixty, sixty).value().toStringUtf8()).contains("100 calls");
    assertThat(stage.totals()).isEqualTo("0 0 0 0");
  }

  @Test
  void calleesTogetherWriteTooMuch_theTurnFailsEvenIfItCatchesThat() {
    Deed six = deed("write 6 MB");
    Deed first = call("b", add(), six, six);
    Deed second = call("c", add(), six, six);

    Result tooMuch = stage.await("a", "", add(), first, second, deed("try", "d", six, six));
    assertThat(tooMuch.value().toStringUtf8()).contains("32 MiB together");
    assertThat(stage.totals()).isEqualTo("0 0 0 0");

    stage.await("a", "", add(), first, second, call("d", six), call("d", add()));
    assertThat(stage.totals()).isEqualTo("1 1 1 1");
  }

  /** The root commits, and its callees stay prepared. */
  private void commitUnheard(Deed... script) {
    stage.loseCallsOf(Methods.VERDICT, Methods.INQUIRE);
    stage.play("a", script);
  }

  private void restartHosts() {
    stage.bench.cluster.hosts.forEach(stage::crash);
    stage.mend();
    stage.bench.cluster.hosts.forEach(SimNode::start);
  }
}
