package io.tenure.edge.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tenure.cluster.Context;
import io.tenure.cluster.Layout;
import io.tenure.edge.Client;
import io.tenure.edge.Result;
import io.tenure.edge.routing.Hint;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import io.tenure.wire.Echo;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Reply;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
  private static final Duration TICK = Duration.ofMillis(50);
  private static final String OBJECT = "counter/x";
  private static final String ON_ANOTHER_LOOP = "counter/calm";
  private static final String WITHOUT_OWNER = "counter/moved";
  private static final Map<String, Hint> OWNERS =
      Map.of(OBJECT, new Hint(2, "host", 7, 1), ON_ANOTHER_LOOP, new Hint(2, "host", 8, 1));

  private final ManualLoop loop = new ManualLoop();
  private final AdmissionController admission = new AdmissionController(context(), OWNERS::get);
  private final Client hog = new Client();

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
  void onePassTakesInMoreAndMore_itRefusesBeforeAnyTick() {
    int open = 0;
    while (open < 100_000 && admission.admit(hog, OBJECT, open, _ -> {}) != null) {
      loop.runFor(++open % 100 == 0 ? 1 : 0);
    }

    assertThat(open).isBetween(10_000, 30_000);
  }

  @Test
  void theLaneIsOverloaded_callsThatBringAnObjectBackStillGetIn() {
    passes(6, 300, 5000, 5000);

    assertThat(admittedOf(5000, OBJECT)).isLessThan(1600);
    assertThat(admittedOf(5000, ON_ANOTHER_LOOP)).isZero();
    assertThat(admittedOf(5000, WITHOUT_OWNER)).isEqualTo(5000);
  }

  @Test
  void theLaneIsFarBehind_callsWithoutAnOwnerAreLimitedToo() {
    passes(6, 1000, 5000, 5000);

    assertThat(admittedOf(10_000, WITHOUT_OWNER)).isLessThan(5000);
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
        OBJECT, 0, "host", Reply.newBuilder().setTenancy(7).setHostPressure(900).build());

    assertThat(admittedOf(100, OBJECT)).isLessThan(30);
    assertThat(admittedOf(100, ON_ANOTHER_LOOP)).isEqualTo(100);
  }

  /** The object serves a call a millisecond, aims at 200 waiting, and is 80 ms away. */
  @Test
  void anObjectIsFlooded_itsQueueSettlesAtTheTargetAndALightClientIsServed() {
    record Open(long startedNanos, Consumer<Result> then) {}
    Queue<Open> waiting = new ArrayDeque<>();
    List<Integer> lengths = new ArrayList<>();
    var light = new Client();
    int lightRefusals = 0;
    for (int millis = 0; millis < 20_000; millis++) {
      loop.runFor(1);
      boolean isLight = millis > 10_000 && millis % 100 == 0;
      for (Client client : List.of(hog, hog, hog, hog, isLight ? light : hog)) {
        Consumer<Result> then = admission.admit(client, OBJECT, 0, _ -> {});
        if (then != null) {
          waiting.add(new Open(loop.nanoTime(), then));
        } else if (client.equals(light)) {
          lightRefusals++;
        }
      }
      Open served = waiting.remove();
      Reply reply =
          Reply.newBuilder().setObjectPressure(millis < 800 ? 0 : 1 + waiting.size() / 2).build();
      loop.after(
          Duration.ofMillis(80).toNanos(),
          () -> {
            admission.answered(OBJECT, served.startedNanos(), "host", reply);
            served.then().accept(null);
          });
      lengths.add(waiting.size());
    }

    assertThat(lengths.subList(8000, 20_000)).allMatch(length -> length > 150 && length < 250);
    assertThat(lightRefusals).isZero();
  }

  private int admittedOf(int calls, String object) {
    int admitted = 0;
    for (int i = 0; i < calls; i++) {
      admitted += admission.admit(hog, object, 0, _ -> {}) == null ? 0 : 1;
    }
    return admitted;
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
}
