package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.wire.Batch;
import io.tenure.wire.Call;
import io.tenure.wire.Entry;
import io.tenure.wire.Hashes;
import io.tenure.wire.Operation;
import io.tenure.wire.Reply;
import io.tenure.wire.StateKeys;
import io.tenure.wire.Status;
import io.tenure.wire.StoredAnswer;
import io.tenure.wire.UnfinishedTurn;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * A further attempt at a turn makes the calls that the first one made, or is told that it has not.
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
  private SimNode owner;

  @BeforeEach
  void placeTheObjects() {
    isAnotherProcess = false;
    setValue("payer", 0);
    bench.home = "c";
    List.of("first", "second", "third", "rates", "mailer", "boss").forEach(it -> setValue(it, 0));
  }

  @ParameterizedTest
  @FieldSource("TURNS")
  void nextOwnerListsASetInAnotherOrder_itIsTheSameCall(String turn) {
    beginAndLoseTheAnswerOf("first", turn, "set");
    failOver(turn);

    assertFinishedWithCharges(1, 0);
  }

  @Test
  void nextOwnerPassesAListInAnotherOrder_itIsAnotherCall() {
    beginAndLoseTheAnswerOf("first", "alarm", "list");
    failOver("alarm");

    assertToldOfOtherCall();
  }

  @Test
  void firstCallCameFromAnOlderHost_aRepeatInTheSameOrderStillMatchesIt() {
    network.forger =
        (_, _, message) ->
            message instanceof Call call && call.hasOrigin()
                ? call.toBuilder()
                    .setOrigin(call.getOrigin().toBuilder().clearUnorderedFingerprint())
                    .build()
                : message;
    beginAndLoseTheAnswerOf("first", "alarm", "set");
    network.forger = (_, _, message) -> message;
    network.loses = _ -> false;
    bench.world.runFor(30_000);

    assertFinishedWithCharges(1, 0);
  }

  @ParameterizedTest
  @FieldSource("TURNS")
  void turnChoosesItsCalleeByTheClock_theNextOwnerChoosesTheSame(String turn) {
    beginAndLoseTheAnswerOf("first", turn, "clock");
    failOver(turn);

    assertFinishedWithCharges(1, 0);
  }

  @ParameterizedTest
  @FieldSource("TURNS")
  void turnReadsTheClockAfterItsFirstCall_theNextOwnerSeesThatReadingToo(String turn) {
    beginAndLoseTheAnswerOf("first", turn, "clock after a call");
    failOver(turn);

    assertFinishedWithCharges(1, 0);
  }

  @ParameterizedTest
  @FieldSource("TURNS")
  void turnChoosesItsCalleeByARead_theNextOwnerChoosesTheSame(String turn) {
    beginAndLoseTheAnswerOf("first", turn, "read");
    setValue("rates", 1);
    failOver(turn);

    assertFinishedWithCharges(1, 0);
  }

  @ParameterizedTest
  @FieldSource("TURNS")
  void turnFallsBackAfterATimeout_theNextOwnerFallsBackToo(String turn) {
    loseAnswersOf("third", "first");
    beginAndWait(turn, "fallback");
    failOver(turn);

    assertFinishedWithCharges(1, 1);
  }

  @ParameterizedTest
  @FieldSource("TURNS")
  void turnMakesACallAfterATimeoutAndRethrowsIt_itGetsOverTheTimeout(String turn) {
    beginAndLoseTheAnswerOf("first", turn, "rethrows");
    failOver(turn);

    assertFinishedWithCharges(1, 1);
  }

  @ParameterizedTest
  @FieldSource("TURNS")
  void turnCancelsAfterATimeout_theNextOwnerIsNotToldThatTheCallSucceeded(String turn) {
    loseAnswersOf("first", "second");
    beginAndWait(turn, "cancels");
    failOver(turn);

    assertFinishedWithCharges(0, 1);
    assertThat(bench.call(PAYER, "failure", Map.of()).asString()).isEqualTo("timeout");
  }

  @ParameterizedTest
  @FieldSource("TURNS")
  void turnCancelsAndRethrowsTheTimeout_itNeverTakesEffect(String turn) {
    loseAnswersOf("first");
    beginAndWait(turn, "cancels and rethrows");
    network.loses = _ -> false;
    bench.world.runFor(30_000);
    if (turn.equals("client")) {
      Result retry = billAsClient();
      assertThat(retry.code()).isEqualTo(Code.OBJECT_FAILED);
      assertThat(retry.mayHaveApplied()).isTrue();
    }

    assertThat(charges()).containsExactly(0L, 0L);
    assertThat(count("payer", "finished")).isZero();
    setValue("payer", 1);
  }

  @Test
  void cancelledCallNeverArrivedAndTheTurnThrowsForAWhile_itIsNotSentAgain() {
    network.loses =
        it ->
            it instanceof Call call
                && call.getMethod().equals("take")
                && call.getObject().endsWith("first");
    setValue("mailer", 1);
    beginAndWait("alarm", "cancels");
    network.loses = _ -> false;
    bench.world.runFor(10_000);
    setValue("mailer", 0);
    bench.world.runFor(60_000);

    assertFinishedWithCharges(0, 1);
  }

  @ParameterizedTest
  @FieldSource("RETRIED_TURNS")
  void turnUndoesItsFirstCallAndRethrowsARejection_itNeverTakesEffect(String turn) {
    beginAndWait(turn, "undoes");
    setValue("rates", 1);
    bench.world.runFor(60_000);

    assertThat(charges()).containsExactly(0L, 0L);
    assertThat(count("payer", "finished")).isZero();
  }

  @ParameterizedTest
  @FieldSource("RETRIED_TURNS")
  void turnMakesItsLastCallEitherWay_itGetsOverARejection(String turn) {
    beginAndWait(turn, "finally");
    setValue("rates", 1);
    bench.world.runFor(60_000);

    assertFinishedWithCharges(1, 1);
  }

  @ParameterizedTest
  @FieldSource("RETRIED_TURNS")
  void turnNotesATimeoutAndThrowsAfterItsOtherCalls_itGetsOverTheTimeout(String turn) {
    beginAndLoseTheAnswerOf("first", turn, "notes failures");
    failOver(turn);

    assertFinishedWithCharges(1, 1);
  }

  @ParameterizedTest
  @CsvSource({
    "client, each",
    "alarm, each",
    "client, each that is open",
    "message, each that is open"
  })
  void nextOwnerCallsTheMembersOfASetInAnotherOrder_eachIsCalledOnce(String turn, String way) {
    beginAndLoseTheAnswerOf("first", turn, way);
    failOver(turn);

    assertFinishedWithCharges(1, 1);
  }

  @ParameterizedTest
  @FieldSource("RETRIED_TURNS")
  void turnPassesWhatItReadAndThenThrowsForAWhile_itKeepsThatAnswer(String turn) {
    throwUntil(turn, "rate", () -> setValue("rates", 1));

    assertFinishedWithCharges(1, 0);
  }

  @ParameterizedTest
  @FieldSource("RETRIED_TURNS")
  void turnThrowsWhileAWriteIsLetThrough_itKeepsItsReadingOfTheClock(String turn) {
    throwUntil(turn, "clock", () -> setValue("payer", 1));

    assertFinishedWithCharges(1, 0);
  }

  @ParameterizedTest
  @FieldSource("RETRIED_TURNS")
  void turnThrowsBecauseOfWhatItReadBeforeItsCall_freshInputsLetItFinish(String turn) {
    throwUntil(turn, "checks at the end", () -> setValue("rates", 1));

    assertFinishedWithCharges(1, 0);
  }

  @ParameterizedTest
  @FieldSource("RETRIED_TURNS")
  void inputsLedOnlyToARejectedCall_theyAreReadAfreshWhileEarlierOnesAreKept(String turn) {
    throwUntil(
        turn,
        "looks up in between",
        () -> List.of("rates", "third").forEach(it -> setValue(it, 1)));

    assertFinishedWithCharges(1, 1);
  }

  @Test
  void writeMakesAClientsRetryLeaveOutItsCancellation_theClientIsNotToldThatItSucceeded() {
    beginAndLoseTheAnswerOf("second", "client", "cancels by state");
    setValue("payer", 1);
    network.loses = _ -> false;

    Result retry = billAsClient();

    assertThat(retry.code()).isEqualTo(Code.OBJECT_FAILED);
    assertThat(retry.mayHaveApplied()).isTrue();
  }

  @Test
  void olderHostHasLeftItsReadsInTheRow_theNextOwnerIsGivenThem() {
    Map<Long, StoredAnswer> reads = new HashMap<>();
    network.forger =
        (_, _, message) -> {
          if (message instanceof Call call
              && call.hasOrigin()
              && call.getObject().endsWith("rates")) {
            reads.put(
                Hashes.of(String.join("\0", call.getKey(), call.getObject(), "{}")),
                StoredAnswer.newBuilder().setValue(ByteString.copyFromUtf8("0")).build());
          }
          return message instanceof Batch batch ? asFromAnOlderHost(batch, reads) : message;
        };
    beginAndLoseTheAnswerOf("first", "alarm", "read");
    setValue("rates", 1);
    owner.kill();
    bench.world.runFor(1000);
    network.forger = (_, _, message) -> message;
    failOver("alarm");

    assertFinishedWithCharges(1, 0);
  }

  private static Batch asFromAnOlderHost(Batch batch, Map<Long, StoredAnswer> reads) {
    Batch.Builder older = batch.toBuilder();
    for (Operation.Builder operation : older.getOperationsBuilderList()) {
      if (operation.hasCommit()) {
        for (Entry.Builder row : operation.getCommitBuilder().getWritesBuilderList()) {
          if (isLogRow(row.getKey())) {
            row.clearValue();
          } else if (row.getKey().byteAt(0) == StateKeys.UNFINISHED_TURN) {
            // To join two encoded messages is to merge them.
            row.setValue(
                row.getValue()
                    .concat(UnfinishedTurn.newBuilder().putAllReads(reads).build().toByteString()));
          }
        }
      }
    }
    return older.build();
  }

  @ParameterizedTest
  @FieldSource("TURNS")
  void turnGetsOverATimeout_itsLaterCallsKeepTheirInputs(String turn) {
    loseAnswersOf("third");
    beginAndWait(turn, "rethrows at the end");
    setValue("rates", 1);
    failOver(turn);

    assertFinishedWithCharges(1, 0);
  }

  @Test
  void nextOwnerListsAMapInAnotherOrder_itIsTheSameRead() {
    beginAndLoseTheAnswerOf("first", "alarm", "read with a map");
    setValue("rates", 1);
    failOver("alarm");

    assertFinishedWithCharges(1, 0);
  }

  /** It cannot be fixed: see journal/bugs/alarm-forgets-what-it-read.md. */
  @Test
  void freshInputsWouldLeadToAnotherCall_theTurnKeepsFailingAndMakesNone() {
    throwUntil("alarm", "complains", () -> setValue("rates", 1));

    assertThat(charges()).containsExactly(1L, 0L);
    assertThat(count("payer", "finished")).isZero();
  }

  @ParameterizedTest
  @FieldSource("RETRIED_TURNS")
  void writeMakesATurnThatHasThrownChooseAnotherCallee_thatCallIsMade(String turn) {
    throwUntil(turn, "state", () -> setValue("payer", 1));

    assertFinishedWithCharges(1, 1);
  }

  @ParameterizedTest
  @FieldSource("RETRIED_TURNS")
  void nextOwnerChoosesAnotherCallee_thatCallIsRefused(String turn) {
    beginAndLoseTheAnswerOf("first", turn, "any");
    failOver(turn);

    assertToldOfOtherCall();
  }

  @ParameterizedTest
  @FieldSource("RETRIED_TURNS")
  void nextOwnerChoosesAnotherCalleeAndCatchesNothing_onlyOneIsCharged(String turn) {
    beginAndLoseTheAnswerOf("first", turn, "any, uncaught");
    failOver(turn);

    assertThat(charges()).containsExactly(1L, 0L);
    setValue("payer", 1);
    bench.world.runFor(120_000);
    assertThat(charges()).containsExactly(1L, 0L);
  }

  @Test
  void nextOwnerChoosesAnotherCalleeAndTheAttemptsNumberAddsACall_onlyOneIsCharged() {
    beginAndLoseTheAnswerOf("first", "alarm", "reports retries, uncaught");
    failOver("alarm");

    assertThat(charges()).containsExactly(1L, 0L);
  }

  @Test
  void writeMakesAClientsRetryChooseAnotherCallee_thatCallIsRefused() {
    beginAndLoseTheAnswerOf("first", "client", "state");
    setValue("payer", 1);
    failOver("client");

    assertToldOfOtherCall();
  }

  @Test
  void writeAddsACalleeBeforeTheEarlierOne_bothAreCalledOnce() {
    throwUntil("alarm", "one more", () -> setValue("payer", 1));

    assertFinishedWithCharges(1, 1);
  }

  @Test
  void rehearsalCannotShowThatACallIsASubstitute_theClientIsToldAfterwards() {
    beginAndLoseTheAnswerOf("first", "client", "state, using the result");
    setValue("payer", 1);
    network.loses = _ -> false;

    Result retry = billAsClient();

    assertThat(retry.code()).isEqualTo(Code.OBJECT_FAILED);
    assertThat(retry.mayHaveApplied()).isTrue();
    assertThat(retry.value().toStringUtf8()).contains("may have been applied");
  }

  @ParameterizedTest
  @FieldSource("RETRIED_TURNS")
  void turnHasTakenEffect_noLogOfItIsLeft(String turn) {
    Map<ByteString, Boolean> isStored = watchLogRows();
    throwUntil(turn, "clock", () -> {});

    assertThat(isStored.values()).containsOnly(false);
  }

  @Test
  void objectIsDeletedWhileItsAlarmIsHalfDone_noLogOfItIsLeft() {
    Map<ByteString, Boolean> isStored = watchLogRows();
    throwUntil("alarm", "rate", () -> bench.call(PAYER, "discard", Map.of()));

    assertThat(isStored).hasSize(1);
    assertThat(isStored.values()).containsOnly(false);
  }

  /** Tells of each log's row that is written from now on whether it is still stored. */
  private Map<ByteString, Boolean> watchLogRows() {
    Map<ByteString, Boolean> isStored = new HashMap<>();
    network.tap =
        message -> {
          if (message instanceof Batch batch) {
            for (Operation operation : batch.getOperationsList()) {
              if (operation.getCommit().getDeletesObject()) {
                isStored.replaceAll((key, is) -> is && StateKeys.isLasting(key));
              }
              operation.getCommit().getWritesList().stream()
                  .filter(row -> isLogRow(row.getKey()))
                  .forEach(row -> isStored.put(row.getKey(), row.hasValue()));
            }
          }
        };
    return isStored;
  }

  private static boolean isLogRow(ByteString key) {
    return key.byteAt(0) == StateKeys.CALL_LOG || key.byteAt(0) == StateKeys.ALARMS_CALL_LOG;
  }

  /** The turn throws after its calls, until the change has been made. */
  private void throwUntil(String turn, String way, Runnable change) {
    setValue("mailer", 1);
    beginAndWait(turn, way);
    assertThat(count("first", "charges")).isOne();
    change.run();
    bench.world.runFor(10_000);
    setValue("mailer", 0);
    bench.world.runFor(60_000);
  }

  private void beginAndLoseTheAnswerOf(String callee, String turn, String way) {
    loseAnswersOf(callee);
    beginAndWait(turn, way);
    assertThat(count(callee, "charges")).isOne();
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
              && ids.contains(reply.getId());
        };
  }

  private void beginAndWait(String turn, String way) {
    Result begun = bench.await(PAYER, "begin", Map.of("turn", turn, "way", way), "");
    owner = network.nodes.get(begun.owner());
    if (turn.equals("client")) {
      assertThat(billAsClient().code()).isEqualTo(Code.TIMEOUT);
    }
    bench.world.runFor(2500);
  }

  private void failOver(String turn) {
    owner.kill();
    network.nodes.values().forEach(peer -> network.reset(owner, peer));
    network.loses = _ -> false;
    isAnotherProcess = true;
    bench.world.runFor(40_000);
    if (turn.equals("client")) {
      assertThat(billAsClient().code()).isEqualTo(Code.OK);
    }
  }

  private Result billAsClient() {
    return bench.await(PAYER, "bill", Map.of(), "key");
  }

  private void assertFinishedWithCharges(long first, long second) {
    assertThat(charges()).containsExactly(first, second);
    assertThat(count("payer", "finished")).isOne();
  }

  private void assertToldOfOtherCall() {
    assertThat(charges()).containsExactly(1L, 0L);
    assertThat(bench.call(PAYER, "failure", Map.of()).asString()).isEqualTo("key_reused");
  }

  private List<Long> charges() {
    return List.of(count("first", "charges"), count("second", "charges"));
  }

  private void setValue(String name, long value) {
    bench.call("chooser/" + name, "setValue", Map.of("value", value));
  }

  private long count(String name, String what) {
    return bench.call("chooser/" + name, "count", Map.of("what", what)).asLong();
  }
}
