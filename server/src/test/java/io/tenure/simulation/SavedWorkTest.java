package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.Code;
import io.tenure.wire.Address;
import io.tenure.wire.Batch;
import io.tenure.wire.Batches;
import io.tenure.wire.Call;
import io.tenure.wire.Entry;
import io.tenure.wire.ObjectOrigin;
import io.tenure.wire.Question;
import io.tenure.wire.SnapshotOrder;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An alarm, a hook or a message that calls another object takes effect, and its calls apply once.
 */
class SavedWorkTest {
  private static final Duration HOUR = Duration.ofHours(1);
  private static final Duration SHORT_WINDOW = Duration.ofSeconds(6);

  @ParameterizedTest
  @ValueSource(strings = {"alarm", "effect", "undelivered", "message"})
  void turnPassesTheTimeAndItsOwnerCrashes_bothObjectsHaveTheSameTimes(String turn) {
    var billing = new BillingBench(HOUR);
    var calls = new CallWatch(billing.network);
    billing.loseAnswersFromCharge(2);
    billing.begin(turn, "dated");
    billing.world.runFor(3000);
    assertThat(billing.lostAnswers).isPositive();
    calls.hostOf(BillingBench.PAYER).kill();
    billing.mendNetwork();
    billing.world.runFor(40_000);

    assertThat(billing.notesOf("payer")).hasSize(2).isEqualTo(billing.notesOf("account"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messagePassesTheTimeAndIsPutOffAgainAndAgain_itIsNeverFailedForGood(boolean isOld) {
    var billing = new BillingBench(HOUR);
    billing.setMood("payer", "times out");
    if (isOld) {
      billing.beginOnOlderHosts("message", "dated", passingOnTheClock());
    } else {
      billing.begin("message", "dated");
    }
    billing.world.runFor(20_000);
    billing.setMood("payer", "");
    billing.world.runFor(20_000);

    assertThat(billing.notesOf("payer")).hasSize(2).isEqualTo(billing.notesOf("account"));
  }

  @Test
  void clientsCallPassesTheTimeAndIsRetried_itSeesTheSameTimes() {
    var billing = new BillingBench(HOUR);
    billing.loseAnswersFromCharge(2);
    assertThat(billing.bill("dated", "key").code()).isEqualTo(Code.TIMEOUT);
    billing.mendNetwork();

    assertThat(billing.bill("dated", "key").code()).isEqualTo(Code.OK);
    assertThat(billing.notesOf("payer")).hasSize(2).isEqualTo(billing.notesOf("account"));
  }

  @Test
  void alarmPassesTheTimeToOneMethodOfTwoObjects_aFurtherAttemptSeesBothTimes() {
    var billing = new BillingBench(HOUR);
    billing.setMood("payer", "throws");
    billing.begin("alarm", "dated twice");
    billing.world.runFor(3000);
    billing.setMood("payer", "");
    billing.world.runFor(20_000);

    assertThat(billing.notesOf("payer")).hasSize(1).isEqualTo(billing.notesOf("auditor"));
  }

  @Test
  void clientUsesTheKeyOfATimedOutCallForAnother_onlyOneOfThemIsApplied() {
    var billing = new BillingBench(HOUR);
    billing.loseAnswersFromCharge(1);
    assertThat(billing.bill("one", "key").code()).isEqualTo(Code.TIMEOUT);
    billing.mendNetwork();

    for (String style : List.of("another", "one")) {
      assertThat(billing.bill(style, "key").code())
          .isEqualTo(style.equals("another") ? Code.OK : Code.KEY_REUSED);
    }
    assertThat(billing.notesOf("account")).containsExactly("another");
  }

  @ParameterizedTest
  @ValueSource(strings = {"alarm", "effect", "undelivered"})
  void argumentComesFromStateThatChangesBetweenAttempts_theTurnNotesOnlyWhatWasApplied(
      String turn) {
    var billing = new BillingBench(HOUR);
    billing.setMood("payer", "throws");
    billing.begin(turn, "by mood");
    billing.world.runFor(3000);
    billing.setMood("payer", "calm");
    billing.world.runFor(20_000);

    assertThat(billing.notesOf("payer")).containsExactly("mood calm");
    assertThat(billing.notesOf("account")).containsExactly("mood calm");
  }

  @ParameterizedTest
  @CsvSource({
    "alarm, plain, account, throws",
    "alarm, dated, account, rejects",
    "effect, plain, account, rejects",
    "undelivered, plain, account, throws",
    "alarm, with audit, account, throws",
    "alarm, through broker, account, throws",
    "effect, through broker, broker, rejects",
    "alarm, plain, payer, throws",
    "alarm, large, payer, throws",
    "undelivered, dated, payer, rejects"
  })
  void oneObjectFailsForLongerThanTheKeyWindow_theTurnTakesEffectAfterwards(
      String turn, String style, String failing, String mood) {
    var billing = new BillingBench(SHORT_WINDOW);
    billing.setMood(failing, mood);
    billing.begin(turn, style);
    billing.world.runFor(40_000);
    assertThat(billing.notesOf("payer")).isEmpty();
    billing.setMood(failing, "");

    billing.world.runFor(90_000);

    assertThat(billing.notesOf("account")).hasSize(style.equals("dated") ? 2 : 1);
    assertThat(billing.notesOf("payer")).isEqualTo(billing.notesOf("account"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"alarm", "effect", "undelivered", "message"})
  void callerIsAwayInMidCallForLongerThanTheKeyWindow_itStillGetsTheResult(String turn) {
    var billing = new BillingBench(SHORT_WINDOW);
    billing.loseAnswersFromCharge(1);
    billing.begin(turn, "plain");
    billing.world.runFor(3000);
    assertThat(billing.lostAnswers).isPositive();
    billing.bench.cluster.hosts.forEach(SimNode::kill);
    billing.world.runFor(90_000);
    billing.mendNetwork();
    billing.bench.cluster.hosts.forEach(SimNode::start);
    billing.world.runFor(60_000);

    assertThat(billing.notesOf("payer")).containsExactly("plain");
    assertThat(billing.notesOf("account")).containsExactly("plain");
  }

  @Test
  void turnCaughtARejectionAndChargedAnotherInstead_aFurtherAttemptDoesNotChargeBoth() {
    var billing = new BillingBench(HOUR);
    billing.setMood("account", "rejects");
    billing.setMood("payer", "throws");
    billing.begin("alarm", "with fallback");
    billing.world.runFor(3000);
    billing.setMood("account", "");
    billing.world.runFor(20_000);
    billing.setMood("payer", "");
    billing.world.runFor(60_000);

    assertThat(billing.notesOf("payer")).hasSize(1);
    assertThat(billing.notesOf("account")).hasSize(1);
    assertThat(billing.notesOf("fallback")).isEmpty();
  }

  @Test
  void calleeAndFallbackBothRejectAndOnlyTheCalleeRecovers_theTurnTakesEffect() {
    var billing = new BillingBench(HOUR);
    billing.setMood("account", "rejects");
    billing.setMood("fallback", "rejects");
    billing.begin("alarm", "with fallback");
    billing.world.runFor(3000);
    billing.setMood("account", "");
    billing.world.runFor(60_000);

    assertThat(billing.notesOf("payer")).hasSize(1);
    assertThat(billing.notesOf("account")).hasSize(1);
    assertThat(billing.notesOf("fallback")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "plain, 0",
    "through broker, 0",
    "large, 0",
    "plain, 1",
    "through broker, 1",
    "large, 3"
  })
  void turnHasTakenEffect_itsCalleesKeepNoAnswerOfIt(String style, int rowsOfOlderHosts) {
    var billing = new BillingBench(HOUR);
    Set<Object> kept = new HashSet<>();
    Set<Object> dropped = new HashSet<>();
    billing.network.tap =
        message -> {
          if (message instanceof Batch batch) {
            Batches.operationsOf(batch).stream()
                .flatMap(operation -> operation.getCommit().getWritesList().stream())
                .filter(SavedWorkTest::isKeptAnswer)
                .forEach(row -> (row.hasValue() ? kept : dropped).add(row.getKey()));
          }
        };
    if (rowsOfOlderHosts > 0) {
      List.of("payer", "broker").forEach(it -> billing.setMood(it, "times out"));
      billing.beginOnOlderHosts("message", style, (_, _) -> {});
      List.of("payer", "broker").forEach(it -> billing.setMood(it, ""));
    } else {
      billing.begin("alarm", style);
    }
    billing.world.runFor(5000);

    assertThat(billing.notesOf("account")).hasSize(1);
    assertThat(dropped).hasSize(rowsOfOlderHosts).isEqualTo(kept);
  }

  @Test
  void olderHostFinishesACallThatIsRepeatedAfterTheWindow_itAppliesOnce() {
    var billing = new BillingBench(SHORT_WINDOW);
    billing.setMood("payer", "throws");
    // An older host neither sends nor reads this field.
    billing.beginOnOlderHosts("undelivered", "with check", (_, it) -> it.clearIsSavedWork());
    billing.bench.cluster.hosts.forEach(SimNode::kill);
    billing.bench.cluster.hosts.forEach(SimNode::start);
    billing.world.runFor(40_000);
    assertThat(billing.notesOf("account")).hasSize(1);
    billing.world.runFor(90_000);

    assertThat(billing.notesOf("account")).hasSize(1);
  }

  @Test
  void callersShardHasTakenItsSnapshot_noCallLeavesUntilTheHoldEnds() {
    var billing = new BillingBench(HOUR);
    Question takeSnapshot =
        Question.newBuilder()
            .setSnapshot(SnapshotOrder.newBuilder().setAction(SnapshotOrder.Action.TAKE))
            .build();
    for (SimNode store : billing.bench.cluster.stores) {
      billing
          .network
          .outbox(Address.backupRelay("b-host"))
          .send(Address.replica(store.id(), 2), takeSnapshot);
    }
    billing.world.runFor(500);
    billing.begin("alarm", "plain");
    billing.world.runFor(3000);
    assertThat(billing.notesOf("account")).isEmpty();
    billing.world.runFor(10_000);

    assertThat(billing.notesOf("account")).containsExactly("plain");
    assertThat(billing.notesOf("payer")).containsExactly("plain");
  }

  /** An older host's call lists the turn's readings of the clock, and each charge names one. */
  private static BiConsumer<Call, ObjectOrigin.Builder> passingOnTheClock() {
    Map<String, Long> readings = new LinkedHashMap<>();
    return (call, origin) -> {
      Instant time = Instant.parse(call.getArguments().toStringUtf8().split("\"", -1)[3]);
      readings.putIfAbsent(call.getKey(), Duration.between(Instant.EPOCH, time).toNanos());
      origin.addAllClockReadings(readings.values());
    };
  }

  private static boolean isKeptAnswer(Entry row) {
    return row.getKey().byteAt(0) == (byte) 0xf4;
  }
}
