package io.tenure.edge.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tenure.cluster.Context;
import io.tenure.cluster.Layout;
import io.tenure.edge.Client;
import io.tenure.edge.routing.Hint;
import io.tenure.edge.routing.Hints;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import io.tenure.wire.Echo;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Reply;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
  private static final Duration TICK = Duration.ofMillis(50);
  private static final String OBJECT = "counter/x";

  private final ManualLoop loop = new ManualLoop();
  private final Hints hints = new Hints(10);
  private final AdmissionController admission = new AdmissionController(context(), hints);
  private final Client hog = new Client();

  @Test
  void howeverSlowTheLane_aBurstIsLetIn() {
    passes(20, 500, 2000);

    assertThat(admission.admits(hog, OBJECT, 2000)).isTrue();
  }

  @Test
  void whileTheLaneKeepsUp_manyCallsMayWaitOutAFailover() {
    passes(100, 50, 50_000);

    assertThat(admission.admits(hog, OBJECT, 50_000)).isTrue();
  }

  @Test
  void whenOnePassTakesInTooMuch_itRefusesBeforeAnyTick() {
    passes(1, 50, 0);
    loop.runFor(200);

    assertThat(admission.admits(hog, OBJECT, 9000)).isTrue();
    assertThat(admission.admits(hog, OBJECT, 11_000)).isFalse();
  }

  @Test
  void whenNoTickGetsThroughTheQueue_thePressureRisesOnceThatHasStood() {
    passes(1, 50, 0);

    loop.runFor(1000);
    assertThat(admission.pressure()).as("it may have been a pause").isZero();
    loop.runFor(450);
    assertThat(admission.pressure()).isEqualTo(1400);
  }

  @Test
  void whileAFloodKeepsPassesSlow_fewerAreLetInThanOfABurst() {
    passes(10, 500, 5000);

    assertThat(admission.admits(hog, OBJECT, 500)).isFalse();
    assertThat(admission.admits(hog, OBJECT, 50)).isTrue();
  }

  @Test
  void whenPassesAreQuickAgain_moreAreLetInByDegrees() {
    passes(20, 500, 5000);
    passes(60, 50, 5000);

    assertThat(admission.admits(hog, OBJECT, 500)).isTrue();
    assertThat(admission.admits(hog, OBJECT, 1000)).isFalse();
    assertThat(admission.admits(new Client(), OBJECT, 1000)).as("a modest client").isTrue();
  }

  @Test
  void aSecondAfterTheLastRefusal_aBurstIsLetInAgain() {
    passes(20, 500, 5000);
    passes(21, 50, 10);

    assertThat(admission.admits(hog, OBJECT, 2000)).isTrue();
  }

  @Test
  void whenOneLoopOfAHostIsCrowded_onlyItsObjectsAreHeldBack() {
    hints.learn(OBJECT, new Hint(2, "host", 7, 1));
    hints.learn("counter/calm", new Hint(2, "host", 8, 1));
    passes(1, 50, 5000);
    for (int answer = 0; answer < 100; answer++) {
      admission.answered(
          OBJECT, "host", Reply.newBuilder().setTenancy(7).setHostPressure(900).build());
      admission.answered("counter/calm", "host", Reply.newBuilder().setTenancy(8).build());
    }

    assertThat(admittedOf100(OBJECT)).isLessThan(20);
    assertThat(admittedOf100("counter/calm")).isEqualTo(100);
  }

  @Test
  void afterAFailover_itsBacklogIsLetInButAFloodNotForLong() {
    passes(10, 500, 5000);
    admission.beginCatchUp();
    passes(18, 500, 50_000);
    assertThat(admission.admits(hog, OBJECT, 50_000)).isTrue();

    passes(3, 500, 50_000);
    assertThat(admission.admits(hog, OBJECT, 50_000)).isFalse();
  }

  @Test
  void afterAFailover_aSomewhatCrowdedHostHoldsNothingBackButACrowdedObjectDoes() {
    hints.learn(OBJECT, new Hint(2, "host", 7, 1));
    admission.beginCatchUp();
    for (int answer = 0; answer < 100; answer++) {
      admission.answered(
          OBJECT, "host", Reply.newBuilder().setTenancy(7).setHostPressure(900).build());
      admission.answered("counter/hot", "host", Reply.newBuilder().setObjectPressure(900).build());
    }

    assertThat(admittedOf100(OBJECT)).isEqualTo(100);
    assertThat(admittedOf100("counter/hot")).isLessThan(20);
  }

  @Test
  void aLaneHasOnlyABurstOpen_itHoldsBackOnceTheHostIsSecondsBehind() {
    assertThat(admittedOf100WithHostBehindBy(2000, 10)).isEqualTo(100);
    assertThat(admittedOf100WithHostBehindBy(6000, 10)).isLessThan(30);
  }

  @Test
  void afterAFailover_aHostMayBeSecondsBehindButNotManyAndNotForEver() {
    admittedOf100WithHostBehindBy(2000, 5000);
    admission.beginCatchUp();
    assertThat(admittedOf100WithHostBehindBy(2000, 5000)).isEqualTo(100);
    assertThat(admittedOf100WithHostBehindBy(6000, 5000)).isLessThan(30);

    passes(400, 50, 0);
    assertThat(admittedOf100WithHostBehindBy(2000, 5000)).isEqualTo(100);

    passes(201, 50, 0);
    assertThat(admittedOf100WithHostBehindBy(2000, 5000)).isLessThan(30);
  }

  @Test
  void whileCallsPileUpForASilentHost_theOthersAreNotHeldToAFloodsAim() {
    admission.tolerance.setAwaitsFailover(true);

    assertThat(admittedOf100WithHostBehindBy(500, 5000)).isEqualTo(100);
  }

  private long admittedOf100WithHostBehindBy(int millis, int callsOpen) {
    hints.learn(OBJECT, new Hint(2, "host", 7, 1));
    admission.admits(hog, OBJECT, callsOpen);
    Reply reply = Reply.newBuilder().setTenancy(7).setHostPressure(2 * millis).build();
    IntStream.range(0, 100).forEach(_ -> admission.answered(OBJECT, "host", reply));
    return IntStream.range(0, 100).filter(_ -> admission.admits(hog, OBJECT, callsOpen)).count();
  }

  private long admittedOf100(String object) {
    return IntStream.range(0, 100).filter(_ -> admission.admits(hog, object, 5000)).count();
  }

  private void passes(int count, int millisEach, int callsOpen) {
    for (int pass = 0; pass < count; pass++) {
      admission.admits(hog, OBJECT, callsOpen);
      loop.runFor(millisEach);
      admission.tick(TICK);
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
}
