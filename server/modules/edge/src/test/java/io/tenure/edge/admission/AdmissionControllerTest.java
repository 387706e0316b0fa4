package io.tenure.edge.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tenure.cluster.Context;
import io.tenure.cluster.Layout;
import io.tenure.edge.Answerable;
import io.tenure.edge.Client;
import io.tenure.edge.Result;
import io.tenure.edge.routing.Hint;
import io.tenure.flow.ByteBudget;
import io.tenure.flow.Limiter;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import io.tenure.wire.CallBody;
import io.tenure.wire.Echo;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Reply;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
  private static final Duration TICK = Duration.ofMillis(50);
  private static final String OBJECT = "counter/x";
  private static final String ON_ANOTHER_LOOP = "counter/calm";
  private static final String WITHOUT_OWNER = "counter/moved";
  private static final Map<String, Hint> OWNERS =
      Map.of(
          OBJECT, new Hint(2, "host", 7, 1),
          ON_ANOTHER_LOOP, new Hint(2, "host", 8, 1));

  private final ManualLoop loop = new ManualLoop();
  private final Limiter waitingCalls = new ByteBudget(0, 64 << 20, 64 << 20).newLimiter();
  private final AdmissionController admission =
      new AdmissionController(context(), OWNERS::get, waitingCalls);
  private final Client hog = new Client();

  /** What ends each call that has been admitted and is still open, oldest first. */
  private final Queue<Consumer<Result>> open = new ArrayDeque<>();

  private final List<String> admitted = new ArrayList<>();
  private final List<String> refused = new ArrayList<>();

  @Test
  void howeverSlowTheLane_aBurstIsLetIn() {
    passes(40, 500, 2000, 0);

    assertThat(admittedOf(2000, OBJECT)).isEqualTo(2000);
  }

  @Test
  void whileTheLaneKeepsUp_manyCallsMayWaitOutAFailover() {
    passes(100, 50, 0, 500);

    assertThat(admittedOf(5000, OBJECT)).isEqualTo(5000);
  }

  @Test
  void onePassTakesInMoreAndMore_itSetsALimitBeforeAnyTick() {
    int taken = 0;
    while (taken < 100_000 && admit(hog, OBJECT, taken) != null) {
      loop.runFor(++taken % 100 == 0 ? 1 : 0);
    }

    assertThat(taken).isBetween(10_000, 30_000);
  }

  @Test
  void theLaneIsOverloaded_callsThatBringAnObjectBackStillGetIn() {
    overloadTheLane();

    assertThat(admittedOf(100, ON_ANOTHER_LOOP)).isZero();
    assertThat(admittedOf(10_000, WITHOUT_OWNER)).isEqualTo(10_000);
  }

  @Test
  void placesBecomeFree_theyGoToLightClientsFirstAndOtherwiseInOrder() {
    overloadTheLane();
    hog.wasBusySince(loop.nanoTime() - Duration.ofSeconds(5).toNanos(), loop.nanoTime());
    call("old", hog, OBJECT);
    call("light", new Client(), OBJECT);
    call("new", hog, OBJECT);

    endOpenCalls(2);

    assertThat(admitted).containsExactly("light", "old");
  }

  @Test
  void lightClientsKeepComing_aHeavyOneStillGetsAPlace() {
    overloadTheLane();
    hog.wasBusySince(loop.nanoTime() - Duration.ofSeconds(5).toNanos(), loop.nanoTime());
    call("heavy", hog, OBJECT);

    for (int i = 0; i < 20; i++) {
      call("light", new Client(), OBJECT);
      endOpenCalls(1);
    }

    assertThat(admitted).contains("heavy");
  }

  @Test
  void aCrowdWaits_callsOfAnotherMethodOrObjectPassIt_andSoDoesOneThatWasRefusedBefore() {
    overloadTheLane();
    for (int i = 0; i < 1000; i++) {
      call("crowd", new Client(), OBJECT);
    }
    var unlucky = new Client();
    unlucky.wasRefused(loop.nanoTime());

    call("method", new Client(), OBJECT, "other");
    call("object", new Client(), ON_ANOTHER_LOOP);
    call("unlucky", unlucky, OBJECT);
    endOpenCalls(8);

    assertThat(admitted).contains("method", "object", "unlucky");
  }

  @Test
  void aWriteHasBeenTryingForSeconds_itPassesTheCrowdOnAnyConnection() {
    overloadTheLane();
    for (int i = 0; i < 1000; i++) {
      call("first attempt", new Client(), OBJECT, "add", keyMadeAgo(10));
      call("second attempt", new Client(), OBJECT, "add", keyMadeAgo(1500));
    }

    call("unlucky", new Client(), OBJECT, "add", keyMadeAgo(7000));
    endOpenCalls(8);

    assertThat(admitted).contains("first attempt", "second attempt", "unlucky");
  }

  @Test
  void theOldestAreOverdue_aPlaceGoesToTheNewest() {
    overloadTheLane();
    for (int i = 0; i < 5000; i++) {
      call("overdue", new Client(), OBJECT);
    }
    loop.runFor(450);
    call("fresh", new Client(), OBJECT);

    endOpenCalls(1);

    assertThat(admitted).containsExactly("fresh");
  }

  @Test
  void aCallIsOverdueButNotYetRefused_itNeverRuns_andAFreshOneStillTakesThePlace() {
    overloadTheLane();
    for (int i = 0; i < 5000; i++) {
      call("overdue", new Client(), OBJECT);
    }
    loop.runFor(450);

    endOpenCalls(1);
    assertThat(admitted).isEmpty();

    call("fresh", new Client(), OBJECT);
    loop.runFor(1);
    assertThat(admitted).containsExactly("fresh");
  }

  @Test
  void theFloodEndsWhileAHugeCrowdIsOverdue_itIsRefusedWithoutARation() {
    overloadTheLane();
    for (int i = 0; i < 20_000; i++) {
      call("overdue", new Client(), OBJECT);
    }
    loop.runFor(450);

    endOpenCalls(open.size());
    passes(20, 50, 10, 0);

    assertThat(refused).hasSize(20_000);
  }

  @Test
  void noPlaceComesFree_aCallIsRefusedAfterItsPatience() {
    overloadTheLane();
    call("ordinary", hog, OBJECT);

    loop.runFor(350);
    assertThat(refused).isEmpty();

    loop.runFor(150);
    assertThat(refused).containsExactly("ordinary");
    assertThat(waitingCalls.bytes()).isZero();
  }

  @Test
  void aFailoverHasLeftABacklog_callsWaitLongerUntilItIsOver() {
    overloadTheLane();
    admission.expectBacklog();
    call("during", hog, OBJECT);
    loop.runFor(3900);
    assertThat(refused).isEmpty();

    loop.runFor(200);
    call("after", hog, OBJECT);
    loop.runFor(500);

    assertThat(refused).containsExactly("during", "after");
  }

  @Test
  void oneObjectIsFloodedDuringAFailover_itsCallsAreStillRefusedQuickly() {
    admission.expectBacklog();
    admission.answered(
        callTo(OBJECT), 0, "host", Reply.newBuilder().setObjectPressure(900).build());
    admittedOf(1000, WITHOUT_OWNER);

    call("first", hog, OBJECT);
    call("second", hog, OBJECT);
    loop.runFor(500);

    assertThat(refused).containsExactly("second");
  }

  @Test
  void aPlaceIsFreeAndOthersWait_aCallThatComesJustThenDoesNotTakeIt() {
    overloadTheLane();
    call("waiter", new Client(), OBJECT);

    hog.wasBusySince(loop.nanoTime() - Duration.ofSeconds(5).toNanos(), loop.nanoTime());
    open.remove().accept(null);
    call("latecomer", hog, OBJECT);
    loop.runFor(1);

    assertThat(admitted).containsExactly("waiter");
  }

  @Test
  void theLaneIsFarBehind_recoveryIsLimitedToo() {
    passes(6, 1000, 5000, 5000);

    assertThat(admittedOf(10_000, WITHOUT_OWNER)).isLessThan(10_000);
  }

  @Test
  void aHugeCrowdWaits_itIsRefusedAtABoundedRateAndOldestFirstButWithinFiveSeconds() {
    overloadTheLane();
    for (int i = 0; i < 60_000; i++) {
      loop.runFor(i % 1000 == 0 ? 1 : 0);
      call("crowd " + i / 1000, new Client(), OBJECT);
    }

    loop.runFor(1000);
    assertThat(refused).hasSizeBetween(1000, 8000).startsWith("crowd 0");

    loop.runFor(4100);
    assertThat(refused).hasSize(60_000).endsWith("crowd 59");
  }

  @Test
  void aCrowdWaitsForOneObjectOnly_itIsRefusedSoonerThanOneThatFillsTheLane() {
    overloadTheLane();
    admission.answered(
        callTo(WITHOUT_OWNER), 0, "host", Reply.newBuilder().setObjectPressure(900).build());
    for (int i = 0; i < 3000; i++) {
      call("object", new Client(), WITHOUT_OWNER);
      call("lane", new Client(), OBJECT);
    }

    loop.runFor(1000);

    assertThat(refused)
        .filteredOn("object"::equals)
        .hasSize(3000 - Collections.frequency(admitted, "object"));
    assertThat(refused).filteredOn("lane"::equals).hasSizeBetween(1000, 1500);
  }

  @Test
  void thereIsNoMemoryForACallToWait_itIsRefusedAtOnce() {
    overloadTheLane();
    waitingCalls.addBytes(65 << 20);

    call("ordinary", hog, OBJECT);

    assertThat(refused).containsExactly("ordinary");
  }

  @Test
  void theLimitGrowsWhileNoCallEnds_thoseWhoWaitAreAdmitted() {
    overloadTheLane();
    call("ordinary", hog, OBJECT);

    passes(4, 50, 10, 0);

    assertThat(admitted).containsExactly("ordinary");
  }

  @Test
  void theFloodHasEnded_soonEverythingIsLetInAgain() {
    passes(6, 300, 5000, 5000);
    passes(50, 50, 10, 0);

    assertThat(admittedOf(5000, OBJECT)).isEqualTo(5000);
  }

  @Test
  void oneLoopOfAHostIsOverloaded_onlyItsObjectsAreHeldBack() {
    admission.answered(
        callTo(OBJECT), 0, "host", Reply.newBuilder().setTenancy(7).setHostPressure(900).build());

    assertThat(admittedOf(100, OBJECT)).isLessThan(30);
    assertThat(admittedOf(100, ON_ANOTHER_LOOP)).isEqualTo(100);
  }

  /** The object serves a call a millisecond, aims at 200 waiting, and is 80 ms away. */
  @Test
  void anObjectIsFlooded_itsQueueSettlesAtTheTargetAndLightClientsAreServed() {
    List<Integer> lengths = new ArrayList<>();
    Queue<Long> startedNanos = new ArrayDeque<>();
    for (int millis = 0; millis < 20_000; millis++) {
      loop.runFor(1);
      for (int i = 0; i < 5; i++) {
        call("hog", hog, OBJECT);
      }
      if (millis > 10_000 && millis % 100 == 0) {
        call("light", new Client(), OBJECT);
      }
      while (startedNanos.size() < open.size()) {
        startedNanos.add(loop.nanoTime());
      }
      lengths.add(open.size());
      if (open.isEmpty()) {
        continue;
      }
      Consumer<Result> end = open.remove();
      long servedStartNanos = startedNanos.remove();
      Reply reply =
          Reply.newBuilder().setObjectPressure(millis < 800 ? 0 : 1 + open.size() / 2).build();
      loop.after(
          Duration.ofMillis(80).toNanos(),
          () -> {
            admission.answered(callTo(OBJECT), servedStartNanos, "host", reply);
            end.accept(null);
          });
    }

    assertThat(lengths.subList(8000, 20_000)).allMatch(length -> length > 150 && length < 250);
    assertThat(refused).containsOnly("hog");
  }

  /** Leaves the lane with a limit that is full. */
  private void overloadTheLane() {
    passes(6, 300, 5000, 5000);
    Consumer<Result> end;
    while ((end = admit(new Client(), OBJECT, 0)) != null) {
      open.add(end);
      assertThat(open).hasSizeLessThan(2000);
    }
  }

  /** Makes a write, as a lane does for an HTTP request. */
  private void call(String label, Client client, String object) {
    call(label, client, object, "add");
  }

  private void call(String label, Client client, String object, String method) {
    call(label, client, object, method, /* key= */ "");
  }

  private String keyMadeAgo(long millis) {
    return new UUID((loop.wallMillis() - millis) << 16 | 0x7000, Long.MIN_VALUE).toString();
  }

  private void call(String label, Client client, String object, String method, String key) {
    Consumer<Result> end = admit(client, object, 0);
    if (end != null) {
      admitted.add(label);
      open.add(end);
    } else {
      admission.addWaiting(
          admission.beginWait(client, object, method, key, () -> {}),
          WaitingCall.of(
              100, () -> call(label, client, object, method, key), _ -> refused.add(label)));
    }
  }

  private void endOpenCalls(int count) {
    for (int i = 0; i < count; i++) {
      open.remove().accept(null);
    }
    loop.runFor(1);
  }

  private int admittedOf(int calls, String object) {
    int count = 0;
    for (int i = 0; i < calls; i++) {
      count += admit(hog, object, 0) == null ? 0 : 1;
    }
    return count;
  }

  private void passes(int count, int millisEach, int firstOpen, int growthEach) {
    for (int pass = 0; pass < count; pass++) {
      loop.runFor(millisEach);
      admission.tick(TICK, firstOpen + pass * growthEach);
    }
  }

  private Context context() {
    return new Context(
        NodeInfo.getDefaultInstance(),
        Address.edgeLane("edge", 0),
        loop,
        (_, echo) -> admission.lag.returned((Echo) echo),
        new SplittableRandom(1),
        () -> Layout.NONE,
        new SimpleMeterRegistry());
  }

  private static CallBody callTo(String object) {
    return CallBody.of(object, "method", "", ByteString.EMPTY);
  }

  /** Returns what ends the call, or null if there is no room for it. */
  private Consumer<Result> admit(Client client, String object, int callsOpen) {
    Answerable admitted = admission.admit(client, callTo(object), callsOpen, (_, _) -> {});
    return admitted == null ? null : result -> admitted.answer(0, result);
  }
}
