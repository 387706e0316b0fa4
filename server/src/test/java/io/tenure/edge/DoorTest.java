package io.tenure.edge;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tenure.cluster.Context;
import io.tenure.cluster.Layout;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import io.tenure.wire.Echo;
import io.tenure.wire.NodeInfo;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A lane that is itself too slow. No object or host reports any pressure. */
class DoorTest {
  private static final Duration TICK = Duration.ofMillis(50);
  private static final String OBJECT = "counter/x";

  private final ManualLoop loop = new ManualLoop();
  private final Door door = new Door(context(), new Hints(10));
  private final Client hog = new Client();

  @Test
  void howeverSlowTheLane_aBurstIsLetIn() {
    passes(20, 500, 2000);

    assertThat(door.admits(hog, OBJECT, 2000)).isTrue();
  }

  @Test
  void whileTheLaneKeepsUp_manyCallsMayWaitOutAFailover() {
    passes(100, 50, 50_000);

    assertThat(door.admits(hog, OBJECT, 50_000)).isTrue();
  }

  @Test
  void whenOnePassTakesInTooMuch_itRefusesBeforeAnyTick() {
    passes(1, 50, 0);
    loop.runFor(200);

    assertThat(door.admits(hog, OBJECT, 9000)).isTrue();
    assertThat(door.admits(hog, OBJECT, 11_000)).isFalse();
  }

  @Test
  void whileAFloodKeepsPassesSlow_fewerAreLetInThanOfABurst() {
    passes(10, 500, 5000);

    assertThat(door.admits(hog, OBJECT, 500)).isFalse();
    assertThat(door.admits(hog, OBJECT, 50)).isTrue();
  }

  @Test
  void whenPassesAreQuickAgain_moreAreLetInByDegrees() {
    passes(20, 500, 5000);
    passes(60, 50, 5000);

    assertThat(door.admits(hog, OBJECT, 500)).isTrue();
    assertThat(door.admits(hog, OBJECT, 1000)).isFalse();
    assertThat(door.admits(new Client(), OBJECT, 1000)).as("a modest client").isTrue();
  }

  @Test
  void aSecondAfterTheLastRefusal_aBurstIsLetInAgain() {
    passes(20, 500, 5000);
    passes(21, 50, 10);

    assertThat(door.admits(hog, OBJECT, 2000)).isTrue();
  }

  private void passes(int count, int millisEach, int callsOpen) {
    for (int pass = 0; pass < count; pass++) {
      door.admits(hog, OBJECT, callsOpen);
      loop.runFor(millisEach);
      door.tick(TICK);
    }
  }

  private Context context() {
    return new Context(
        NodeInfo.getDefaultInstance(),
        Address.edgeLane("edge", 0),
        loop,
        (_, echo) -> door.lag.returned((Echo) echo),
        new SplittableRandom(1),
        () -> Layout.NONE,
        new SimpleMeterRegistry());
  }
}
