package io.tenure.host.object;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.flow.Deadline;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.Order;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One object's queue, with no edge that holds anything back. */
class CallQueueTest {
  private static final long MILLI = 1_000_000;

  private final CallQueue queue = new CallQueue();
  private final List<Long> millisBeforeRefusal = new ArrayList<>();
  private long nowNanos;
  private long longestWaitMillis;
  private boolean isHostCold;

  /** The case of the simulation's seed 6762, with a hundred different draws. */
  @Test
  void anOutageLeavesSevenSecondsOfCallsAndALightLoadGoesOn_noneIsRefused() {
    for (int seed = 0; seed < 100; seed++) {
      var random = new SplittableRandom(seed);
      arrive(600);
      while (!queue.isEmpty()) {
        int turnMillis = random.nextInt(50) == 0 ? random.nextInt(300) : 8;
        serve(turnMillis);
        for (int millis = 0; millis < turnMillis; millis++) {
          arrive(random.nextInt(1000) < 30 ? 1 : 0);
        }
      }
    }

    assertThat(millisBeforeRefusal).isEmpty();
  }

  @Test
  void anOutageEndsInFitsAndStarts_theCallsThatPileUpMeanwhileAreNotRefused() {
    arrive(80);
    for (int waitMillis : new int[] {2, 2, 2, 1600, 400, 200, 250, 900, 300, 300, 300, 300}) {
      nowNanos += waitMillis * MILLI;
      arrive(waitMillis / 30);
      serve(1);
    }

    assertThat(queue.pressure()).isZero();
  }

  /** Each burst comes when the last has been served, so most of the time the queue is shrinking. */
  @Test
  void sixSocketsKeepSixSecondsOfCallsWaiting_theExcessIsRefused() {
    arrive(300);
    for (int burst = 0; burst < 12 && millisBeforeRefusal.isEmpty(); burst++) {
      for (int turn = 0; turn < 50 && !queue.isEmpty(); turn++) {
        serve(20);
      }
      arrive(50);
    }

    assertThat(millisBeforeRefusal).isNotEmpty();
  }

  @Test
  void aThousandClientsEachWaitForAQuickObject_noneIsEverRefused() {
    arrive(1000);
    for (int turn = 0; turn < 30_000; turn++) {
      serve(1);
      arrive(1);
    }

    assertThat(millisBeforeRefusal).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 80})
  void aFewHundredClientsEachWaitForASlowObject_someAreRefusedLongBeforeTheirDeadline(
      int turnMillis) {
    arrive(180);
    while (nowNanos < 6000 * MILLI) {
      serve(turnMillis);
      arrive(1);
    }

    assertThat(millisBeforeRefusal).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20, 100})
  void anObjectIsOfferedFiveTimesWhatItServes_refusalsAreQuickAndWaitsShort(int turnMillis) {
    while (nowNanos < 30_000 * MILLI) {
      arrive(5);
      serve(turnMillis);
    }

    assertThat(millisBeforeRefusal).isNotEmpty().allMatch(millis -> millis < 1000);
    assertThat(longestWaitMillis).isLessThan(2000);
  }

  /** The paces are those of a new node on three crowded cores, where many turns lost their core. */
  @Test
  void aBurstMeetsAColdHostThatIsShortOfCores_noneIsRefused() {
    isHostCold = true;
    arrive(150);
    for (int turnMillis : new int[] {40, 40, 20, 15, 8, 4, 2, 1}) {
      for (int turn = 0; turn < 1000 / turnMillis; turn++) {
        serve(turnMillis, turn % 2 == 0 ? MILLI : turnMillis * MILLI);
        arrive(Math.min(20, 1024 - queue.size()));
        assertThat(queue.pressure()).isZero();
      }
    }

    assertThat(millisBeforeRefusal).isEmpty();
  }

  @Test
  void aColdHostDoesNotSpeedUp_theExcessIsRefusedBeforeItsDeadline() {
    isHostCold = true;
    while (nowNanos < 20_000 * MILLI) {
      arrive(1000 - queue.size());
      serve(40, MILLI);
    }

    assertThat(millisBeforeRefusal).isNotEmpty().allMatch(millis -> millis < 9500);
    assertThat(longestWaitMillis).isLessThan(9500);
  }

  @Test
  void aColdHostIsFloodedWithCheapCalls_refusalsAreQuickAndWaitsShort() {
    isHostCold = true;

    anObjectIsOfferedFiveTimesWhatItServes_refusalsAreQuickAndWaitsShort(1);
  }

  @Test
  void aColdHostIsFloodedWithCostlyCalls_aFewCheapOnesDoNotExcuseIt() {
    isHostCold = true;
    arrive(180);
    for (int turn = 0; turn < 300; turn++) {
      serve(turn < 3 ? 0 : 20);
      arrive(1);
    }

    assertThat(millisBeforeRefusal).isNotEmpty();
  }

  @Test
  void aVeryQuickObjectIsFlooded_itIsOverloadedLongBeforeItsQueueIsFull() {
    int waiting = 0;
    for (; queue.pressure() == 0 && waiting < CallQueue.MAX_WAITING; waiting += 4) {
      arrive(5);
      nowNanos += 10_000;
      queue.served(10_000, 10_000, isHostCold, nowNanos);
    }

    assertThat(waiting).isLessThan(CallQueue.MAX_WAITING / 2);
  }

  @Test
  void oneBurstIsMoreThanCanBeServedInTime_itsExcessIsRefusedThoughItDrains() {
    arrive(1200);
    for (int turn = 0; turn < 200; turn++) {
      serve(10);
    }

    assertThat(millisBeforeRefusal).isNotEmpty();
  }

  @Test
  void everyTurnTakesSeconds_aQueueOfThemIsOverload() {
    for (int turn = 0; turn < 8; turn++) {
      arrive(5);
      serve(2000);
    }

    assertThat(queue.pressure()).isPositive();
  }

  @Test
  void aLateHostHasMadeACheapObjectOverloaded_aFewCallsAreNoReasonToLimitIt() {
    overloadByALateHost();

    for (int turn = 0; turn < 10; turn++) {
      arrive(3 - queue.size());
      serve(500, 10_000);
    }

    assertThat(queue.pressure()).isLessThan(50);
  }

  @Test
  void theHostIsPromptAgainAndEdgesLetOnlyATrickleThrough_theOverloadSoonEnds() {
    overloadByALateHost();
    while (!queue.isEmpty()) {
      serve(0, 10_000);
    }

    for (int turn = 0; turn < 6; turn++) {
      nowNanos += 300 * MILLI;
      arrive(1);
      serve(0, 10_000);
    }

    assertThat(queue.pressure()).isZero();
  }

  private void overloadByALateHost() {
    for (int turn = 0; turn < 10; turn++) {
      arrive(25);
      serve(500, 10_000);
    }
    assertThat(queue.pressure()).isPositive();
  }

  @Test
  void aSocketsCallExpires_itsLaterCallsGoWithItAndNoOthers() {
    Request running = add(Call.newBuilder().setTimeLeftMillis(1).setOrder(subscription(7)));
    Request expired = add(Call.newBuilder().setTimeLeftMillis(1).setOrder(subscription(7)));
    add(Call.newBuilder().setTimeLeftMillis(500));
    add(Call.newBuilder().setTimeLeftMillis(500).setOrder(subscription(8)));
    Request later = add(Call.newBuilder().setTimeLeftMillis(500).setOrder(subscription(7)));

    assertThat(queue.takeExpired(running, 100 * MILLI)).containsExactly(expired, later);
  }

  private static Order.Builder subscription(long id) {
    return Order.newBuilder().setSubscription(id);
  }

  private Request add(Call.Builder call) {
    Request request = requestFor(call);
    queue.add(request, nowNanos);
    return request;
  }

  private static Request requestFor(Call.Builder call) {
    Call built = call.setMethod("add").build();
    Deadline deadline = new Deadline.SenderClock().deadlineOf(built, 0, 0);
    return new Request(
        Address.edgeLane("edge", 0), built, Work.Invoke.METHOD, (_, _, _) -> {}, deadline);
  }

  private void arrive(int calls) {
    for (int i = 0; i < calls; i++) {
      Request request = requestFor(Call.newBuilder());
      if (queue.hasRoomFor(request)) {
        queue.add(request, nowNanos);
      } else {
        millisBeforeRefusal.add(0L);
      }
    }
  }

  private void serve(int turnMillis) {
    serve(turnMillis, turnMillis * MILLI);
  }

  private void serve(int turnMillis, long codeNanos) {
    nowNanos += turnMillis * MILLI;
    long waitNanos =
        nowNanos - queue.served(turnMillis * MILLI, codeNanos, isHostCold, nowNanos).queuedNanos();
    longestWaitMillis = Math.max(longestWaitMillis, waitNanos / MILLI);
    queue
        .takeExcess()
        .forEach(refused -> millisBeforeRefusal.add((nowNanos - refused.queuedNanos()) / MILLI));
  }
}
