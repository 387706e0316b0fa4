package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.wire.Batch;
import io.tenure.wire.Batches;
import io.tenure.wire.Call;
import io.tenure.wire.Entry;
import io.tenure.wire.Reply;
import io.tenure.wire.StateKeys;
import io.tenure.wire.Status;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A further attempt at a turn may choose other calls than the first, and only its own are applied.
 */
class RepeatedInputsTest {
  static final List<String> TURNS =
      List.of("client", "alarm", "effect", "undelivered", "message", "callee");

  /** Those that run again after their own code has thrown. */
  static final List<String> RETRIED_TURNS = List.of("alarm", "effect", "undelivered", "callee");

  private static final String PAYER = "chooser/payer";

  static volatile boolean isAnotherProcess;

  private final Workbench bench = new Workbench(1, Chooser.class);
  private final SimNetwork network = bench.cluster.network;
  private final CallWatch calls = new CallWatch(network);

  @BeforeEach
  void placeTheObjects() {
    isAnotherProcess = false;
    bench.cluster.makeEffectsBrief();
    network.tap =
        message -> {
          if (message instanceof Batch batch) {
            Set<Byte> logs =
                Set.of(StateKeys.CALL_LOG, StateKeys.ALARMS_CALL_LOG, StateKeys.UNFINISHED_TURN);
            Batches.operationsOf(batch).stream()
                .flatMap(it -> it.getCommit().getWritesList().stream())
                .filter(row -> logs.contains(row.getKey().byteAt(0)))
                .forEach(logRows::add);
          }
        };
    setValue("payer", 0);
    bench.home = "c";
    List.of("first", "second", "third", "rates", "mailer", "boss").forEach(it -> setValue(it, 0));
  }

  private final List<Entry> logRows = new ArrayList<>();
  private int lostAnswers;

  @AfterEach
  void noCallLogWasWritten() {
    assertThat(logRows).isEmpty();
  }

  /**
   * The way, whose answers are lost, whose value is then set, and the charges of the three
   * accounts.
   */
  static Stream<Arguments> interruptions() {
    return Stream.concat(
        forEach(
            TURNS,
            "set|first||1 0 0",
            "list|first||1 0 0",
            "clock|first||0 1 0",
            "clock after a call|first||0 1 1",
            "read|first|rates|0 1 0",
            "read with a map|first|rates|0 1 0",
            "fallback|third first||0 0 1",
            "rethrows|first||1 0 0",
            "cancels|first second||1 0 0",
            "cancels and rethrows|first||1 0 0",
            "each|first||1 1 0",
            "each that is open|first||1 1 0",
            "rethrows at the end|third|rates|0 1 1",
            "any|first||0 1 0",
            "any, uncaught|first||0 1 0",
            "reports retries, uncaught|first||0 1 0",
            "state|first|payer|0 1 0",
            "state, using the result|first|payer|0 1 0",
            "cancels by state|second|payer|1 0 0"),
        forEach(RETRIED_TURNS, "notes failures|first||1 1 0"));
  }

  @ParameterizedTest
  @MethodSource("interruptions")
  void answerIsLostAndTheOwnerCrashes_onlyTheNextOwnersCallsAreApplied(
      String turn, String way, String lost, String changed, String charges) {
    loseAnswersOf(lost.split(" ", -1));
    beginAndWait(turn, way);
    assertThat(lostAnswers).isPositive();
    setValuesOf(changed);
    failOver(turn);

    assertFinishedWithCharges(charges);
  }

  static Stream<Arguments> timeouts() {
    return Stream.concat(
        forEach(TURNS, "cancels and rethrows|first||1 0 0"),
        forEach(
            List.of("client"),
            "state, using the result|first|payer|0 1 0",
            "cancels by state|second|payer|1 0 0"));
  }

  @ParameterizedTest
  @MethodSource("timeouts")
  void answerIsLostAndTheOwnerStays_onlyItsLastAttemptsCallsAreApplied(
      String turn, String way, String lost, String changed, String charges) {
    loseAnswersOf(lost);
    beginAndWait(turn, way);
    assertThat(lostAnswers).isPositive();
    setValuesOf(changed);
    mendAndRetry(turn, 30_000);

    assertFinishedWithCharges(charges);
  }

  /** The records of d105f5d5 have no fingerprint that ignores the order of a set. */
  @Test
  void firstCallCameFromAnOlderHost_aRepeatInTheSameOrderStillMatchesIt() {
    loseAnswersOf("first");
    FirstFormat.withOlderCallers(
        bench, (_, it) -> it.clearUnorderedFingerprint(), () -> beginAndWait("message", "set"));
    assertThat(charges()).isEqualTo("1 0 0");
    // The call times out first, so that the repeat belongs to another attempt.
    network.loses = it -> it instanceof Call call && call.getOrigin().hasTransaction();
    bench.world.runFor(5000);
    mendAndRetry("message", 30_000);

    assertFinishedWithCharges("1 0 0");
  }

  static Stream<Arguments> throwingTurns() {
    return forEach(
        RETRIED_TURNS,
        "undoes|rates|1 1 0",
        "finally|rates|1 1 0",
        "rate|rates|1 0 0",
        "clock|payer|0 1 0",
        "checks at the end|rates|1 0 0",
        "looks up in between|rates third|1 1 0",
        "complains|rates|0 1 0",
        "state|payer|0 1 0",
        "one more|payer|1 1 0");
  }

  @ParameterizedTest
  @MethodSource("throwingTurns")
  void turnThrowsWhileItsInputsChange_onlyTheAttemptThatReturnsIsApplied(
      String turn, String way, String changed, String charges) {
    setValue("mailer", 1);
    beginAndWait(turn, way);
    assertThat(calls.returned()).contains("chooser/first take");
    assertThat(charges()).isEqualTo("0 0 0");
    setValuesOf(changed);
    bench.world.runFor(10_000);
    assertThat(charges()).isEqualTo("0 0 0");
    setValue("mailer", 0);
    bench.world.runFor(60_000);

    assertFinishedWithCharges(charges);
  }

  @Test
  void callNeverArrivedAndTheTurnThrowsForAWhile_itsCancellationIsRolledBack() {
    network.loses =
        it ->
            it instanceof Call call
                && call.getMethod().equals("take")
                && call.getObject().endsWith("first");
    setValue("mailer", 1);
    beginAndWait("alarm", "cancels");
    assertThat(calls.returned()).contains("chooser/first cancel", "chooser/second take");
    network.loses = _ -> false;
    bench.world.runFor(10_000);
    setValue("mailer", 0);
    bench.world.runFor(60_000);

    assertFinishedWithCharges("1 0 0");
  }

  @Test
  void objectIsDeletedWhileItsAlarmKeepsThrowing_nothingOfTheAlarmIsLeft() {
    setValue("mailer", 1);
    beginAndWait("alarm", "rate");
    assertThat(calls.returned()).contains("chooser/first take");
    bench.call(PAYER, "discard", Map.of());
    setValue("mailer", 0);
    bench.world.runFor(60_000);

    assertThat(charges()).isEqualTo("0 0 0");
  }

  /** Each row once for each kind of turn, which becomes its first column. */
  static Stream<Arguments> forEach(List<String> turns, String... rows) {
    return turns.stream()
        .flatMap(
            turn ->
                Stream.of(rows)
                    .map(row -> Arguments.of((Object[]) (turn + "|" + row).split("\\|", -1))));
  }

  private void setValuesOf(String names) {
    Stream.of(names.split(" ", -1)).filter(it -> !it.isEmpty()).forEach(it -> setValue(it, 1));
  }

  private void loseAnswersOf(String... callees) {
    Set<Long> ids = new HashSet<>();
    network.loses =
        message -> {
          if (message instanceof Call call
              && call.hasOrigin()
              && call.getMethod().startsWith("take")
              && Stream.of(callees).anyMatch(call.getObject()::endsWith)) {
            ids.add(call.getId());
          }
          return message instanceof Reply reply
              && reply.getStatus() == Status.OK
              && ids.contains(reply.getId())
              && ++lostAnswers > 0;
        };
  }

  private void beginAndWait(String turn, String way) {
    bench.call(PAYER, "begin", Map.of("turn", turn, "way", way));
    if (turn.equals("client")) {
      assertThat(billAsClient().code()).isEqualTo(Code.TIMEOUT);
    }
    bench.world.runFor(2500);
  }

  private void failOver(String turn) {
    SimNode owner = calls.hostOf(PAYER);
    owner.kill();
    network.nodes.values().forEach(peer -> network.reset(owner, peer));
    isAnotherProcess = true;
    mendAndRetry(turn, 40_000);
  }

  private void mendAndRetry(String turn, long millis) {
    network.loses = _ -> false;
    bench.world.runFor(millis);
    if (turn.equals("client")) {
      assertThat(billAsClient().code()).isEqualTo(Code.OK);
    }
  }

  private Result billAsClient() {
    return bench.await(PAYER, "bill", Map.of(), "key");
  }

  private void assertFinishedWithCharges(String charges) {
    assertThat(charges()).isEqualTo(charges);
    assertThat(count("payer", "finished")).isOne();
  }

  private String charges() {
    return count("first", "charges")
        + " "
        + count("second", "charges")
        + " "
        + count("third", "charges");
  }

  private void setValue(String name, long value) {
    bench.call("chooser/" + name, "setValue", Map.of("value", value));
  }

  private long count(String name, String what) {
    return bench.call("chooser/" + name, "count", Map.of("what", what)).asLong();
  }
}
