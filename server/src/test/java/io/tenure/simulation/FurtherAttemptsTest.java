package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.Code;
import io.tenure.wire.Call;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A turn that needs several attempts finishes, and only the last attempt's calls are applied. */
class FurtherAttemptsTest {
  private static final String PAYER = "payroll/payer";
  private static final List<String> ACCOUNTS = List.of("ann", "bob", "cy");

  static volatile boolean isPastDeadline;

  private final Workbench bench = new Workbench(1, Payroll.class);
  private final SimNetwork network = bench.cluster.network;
  private final CallWatch calls = new CallWatch(network);

  @BeforeEach
  void placeTheObjects() {
    setReady("payer", true);
    bench.home = "c";
    ACCOUNTS.forEach(it -> setReady(it, true));
  }

  @Test
  void alarmGivesUpAfterRejections_itTakesBackWhatWasNeverPaid() {
    setReady("bob", false);
    begin("gives up");

    assertFinishesWithPayments(-1, 0, 1);
  }

  @Test
  void alarmGivesUpAfterTimeouts_itTakesBackWhatWasNeverPaid() {
    loseAnswersOf("bob");
    begin("gives up");
    bench.world.runFor(60_000);
    network.loses = _ -> false;

    assertFinishesWithPayments(-1, 0, 1);
  }

  @Test
  void alarmRepeatsItsFirstCallAndGivesUpOnOneThatTimedOut_itMayTellSomebody() {
    loseAnswersOf("bob");
    begin("gives up on the second");

    assertFinishesWithPayments(1, 0, 1);
  }

  @Test
  void alarmThrowsSomethingElseForATimeout_itMayStillGiveUp() {
    loseAnswersOf("bob");
    begin("rewords the timeout");

    assertFinishesWithPayments(1, 0, 0);
  }

  @ParameterizedTest
  @CsvSource({
    "reports the timeout and gives up, 0",
    "'reports the timeout, tells and gives up', 1",
    "checks the word and gives up, 0"
  })
  void alarmHasPassedOverATimeout_itMayGiveUpByItsAttemptsNumber(String way, long toldCy) {
    loseAnswersOf("bob");
    begin(way);

    assertFinishesWithPayments(1, 0, toldCy);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "falls back and throws",
        "falls back without a receipt",
        "pays cy unless ann is paid",
        "pays cy unless ann is ready and accepts",
        "pays cy unless ann is ready and thanks",
        "bills cy unless ann is ready and thanks",
        "pays cy unless ann has enough",
        "pays cy unless ann's statement has enough"
      })
  void turnFellBackAndThrewAndTheFirstChoiceRecovers_onlyThatIsPaid(String way) {
    List.of("ann", "bob").forEach(it -> setReady(it, false));
    begin(way);
    assertThat(calls.returned()).anyMatch(it -> it.startsWith("payroll/cy"));
    setReady("ann", true);
    bench.world.runFor(20_000);
    setReady("bob", true);

    assertFinishesWithPayments(1, 0, 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "asks first, and pays cy unless ann accepts",
        "pays cy unless ann's first part is large"
      })
  void onlyTheFirstChoiceWouldLetItFinish_onlyThatIsPaid(String way) {
    rejectTwoAndRecover(way);

    assertFinishesWithPayments(1, 0, 0);
  }

  @Test
  void fallbackDependsOnAWordAndTheObstacleOnARead_onlyTheFirstChoiceIsPaid() {
    rejectTwoAndRecover("asks first, and pays cy unless ann thanks");

    assertFinishesWithPayments(1, 0, 0);
  }

  @Test
  void freshReadAddsACallThatHasToAnswerWithAWord_itIsMade() {
    setReady("ann", false);
    begin("demands ann's thanks");
    setReady("ann", true);

    assertFinishesWithPayments(1, 1, 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"pays two that are ready, and tells cy", "asks ann, and notes bob's rejection"})
  void twoOldAnswersAreOutOfDate_theSecondDoesNotHoldUpTheFirstCall(String way) {
    rejectTwoAndRecover(way);

    assertFinishesWithPayments(1, 1, 1);
  }

  @Test
  void onlyOneOfTwoRejectionsMadeItThrow_theOthersFallbackIsRolledBack() {
    rejectTwoAndRecover("notes one rejection and checks another");

    assertFinishesWithPayments(1, 1, 0);
  }

  @Test
  void alarmCollectsTwoRejections_itGetsOverThem() {
    rejectTwoAndRecover("collects two rejections");

    assertFinishesWithPayments(1, 1, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"reads each balance", "takes the first receipt"})
  void alarmReliesOnTheShapeOfItsResults_itGoesOn(String way) {
    setReady("ann", false);
    begin(way);
    setReady("ann", true);

    assertFinishesWithPayments(1, 1, 0);
  }

  @Test
  void alarmNotesTwoRejectionsAndFallsBackByAWord_itsFallbackIsNotPaid() {
    rejectTwoAndRecover("collects two rejections beside a fallback");

    assertFinishesWithPayments(1, 1, 0);
  }

  private void rejectTwoAndRecover(String way) {
    List.of("ann", "bob").forEach(it -> setReady(it, false));
    begin(way);
    List.of("bob", "ann").forEach(it -> setReady(it, true));
  }

  @Test
  void alarmGivesUpByAClockLongAfterAFailover_itMayTellSomebody() {
    isPastDeadline = false;
    loseAnswersOf("bob");
    begin("gives up by the machine's clock");
    network.nodes.get(bench.await(PAYER, "isDone", Map.of(), "").owner()).kill();
    bench.world.runFor(20_000);
    isPastDeadline = true;
    bench.world.runFor(120_000);

    assertFinishesWithPayments(0, 0, 1);
  }

  @Test
  void alarmGivesUpByAClockThatIsNotReplayed_itMayTellSomebody() {
    isPastDeadline = false;
    loseAnswersOf("bob");
    begin("gives up by the machine's clock");
    isPastDeadline = true;

    assertFinishesWithPayments(0, 0, 1);
  }

  @Test
  void alarmGivesUpAtADeadline_itSeesThatTheTimeHasCome() {
    setReady("bob", false);
    begin("expires");
    assertThat(calls.returned()).anyMatch(it -> it.startsWith("payroll/ann"));

    assertFinishesWithPayments(0, 0, 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "those that are ready",
        "those that are ready, with receipts",
        "sums up",
        "calls by name",
        "collects rejections",
        "finally"
      })
  void freshInputsAddACallBeforeAnAppliedOne_eachIsAppliedOnce(String way) {
    setReady("ann", way.equals("finally"));
    begin(way);
    setReady("ann", true);

    assertFinishesWithPayments(1, 1, 0);
  }

  @ParameterizedTest
  @CsvSource({"chooses, 0, 1", "unless paid, 1, 0"})
  void turnWaitsForACalleeWhileItsInputsChange_itGoesByTheLastOnes(String way, long ann, long cy) {
    setReady("bob", false);
    begin(way);
    bench.world.runFor(20_000);
    setReady("bob", true);

    assertFinishesWithPayments(ann, 1, cy);
  }

  @Test
  void alarmNotesATimeoutAndUsesItsResults_itGetsOverTheTimeout() {
    loseAnswersOf("ann");
    begin("notes timeouts");
    network.loses = _ -> false;

    assertFinishesWithPayments(1, 1, 0);
  }

  @Test
  void retryBeginsWithAnotherMemberAndStopsAtFalse_eachIsPaidOnce() {
    retryWithMembers("until one declines", "ann", "cy,bob,ann");

    assertFinishesWithPayments(1, 1, 1);
  }

  @Test
  void retryBeginsWithAnotherMemberAndStopsAtNull_eachIsPaidOnce() {
    retryWithMembers("until one gives no receipt", "ann", "bob,ann");

    assertFinishesWithPayments(1, 1, 0);
  }

  @Test
  void retryBeginsWithAnotherMemberAndWantsOneWord_eachIsPaidOnce() {
    retryWithMembers("until one does not thank", "ann", "bob,ann");

    assertFinishesWithPayments(1, 1, 0);
  }

  @ParameterizedTest
  @CsvSource({
    "chooses and checks, bob",
    "chooses and throws, payer",
    "'chooses, asks and tells', bob"
  })
  void freshClockChoosesAnotherAccount_onlyOneIsPaid(String way, String late) {
    setReady(late, false);
    begin(way);
    assertThat(calls.returned()).anyMatch(it -> it.startsWith("payroll/ann"));
    bench.world.runFor(20_000);
    setReady(late, true);

    assertFinishesWithPayments(0, 0, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"asks whom to pay", "reports each"})
  void freshReadAddsACallBeforeSeveralAppliedOnes_eachIsAppliedOnce(String way) {
    setReady("ann", false);
    begin(way);
    setReady("ann", true);

    assertFinishesWithPayments(1, 1, 1);
  }

  @Test
  void memberLeavesBeforeTheRetry_itIsNotPaid() {
    retryWithMembers("each", "bob", "bob,cy");

    assertFinishesWithPayments(0, 1, 1);
  }

  private void retryWithMembers(String way, String late, String members) {
    loseAnswersOf(late);
    assertThat(bench.await(PAYER, "run", Map.of("way", way), "key").code()).isEqualTo(Code.TIMEOUT);
    network.loses = _ -> false;
    bench.call(PAYER, "setMembers", Map.of("to", members));
    assertThat(bench.await(PAYER, "run", Map.of("way", way), "key").code()).isEqualTo(Code.OK);
  }

  private void begin(String way) {
    bench.call(PAYER, "begin", Map.of("way", way));
    bench.world.runFor(2500);
  }

  private void loseAnswersOf(String account) {
    Set<Long> ids = new HashSet<>();
    network.loses =
        message -> {
          if (message instanceof Call call
              && call.hasOrigin()
              && call.getObject().endsWith(account)) {
            ids.add(call.getId());
          }
          return message instanceof Reply reply
              && reply.getStatus() == Status.OK
              && ids.contains(reply.getId());
        };
  }

  private void setReady(String name, boolean to) {
    bench.call("payroll/" + name, "setReady", Map.of("to", to));
  }

  private void assertFinishesWithPayments(long ann, long bob, long cy) {
    bench.world.runFor(60_000);
    Stream<Long> payments =
        ACCOUNTS.stream().map(it -> bench.call("payroll/" + it, "payments", Map.of()).asLong());
    assertThat(payments).containsExactly(ann, bob, cy);
    assertThat(bench.call(PAYER, "isDone", Map.of()).asBoolean()).isTrue();
  }
}
