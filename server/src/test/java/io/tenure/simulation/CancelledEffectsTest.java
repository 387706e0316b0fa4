package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.EffectResult;
import io.tenure.api.Failure;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import io.tenure.edge.Code;
import io.tenure.wire.Call;
import io.tenure.wire.Methods;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Here an effect's thread does nothing until the test runs it. */
class CancelledEffectsTest {
  private static final String X = "agent/x";
  private static final Set<String> BEGUN = ConcurrentHashMap.newKeySet();

  private final Workbench bench = new Workbench(1, Agent.class);
  private final List<Runnable> threads = new ArrayList<>();
  private final List<Runnable> interrupted = new ArrayList<>();

  public static final class Agent extends DurableObject {
    private final Cell<String> outcomes = cell("outcomes", "");

    record Speak() implements Effect {
      @Override
      public Object run(Context context) throws InterruptedException {
        BEGUN.add(context.key());
        context.emit("word");
        return "done";
      }
    }

    public String start() {
      return startEffect(new Speak());
    }

    public boolean cancel(String key) {
      return cancelEffect(key);
    }

    public boolean startAndCancel() {
      return cancel(start());
    }

    public boolean cancelAndDelete(String key) {
      boolean wasUnfinished = cancel(key);
      deleteObject();
      return wasUnfinished;
    }

    public boolean cancelInX(String key, boolean thenFails) {
      boolean wasUnfinished =
          name().equals("x") ? cancel(key) : object(Agent.class, "x").call(Agent::cancel, key);
      if (thenFails) {
        throw new Rejected("on second thoughts");
      }
      return wasUnfinished;
    }

    @Override
    protected void onEffect(EffectResult result) {
      outcomes.update(it -> it + result.failure().map(Failure::code).orElse("done") + " ");
    }

    @ReadOnly
    public String report() {
      return outcomes.get() + lastEvent();
    }
  }

  @BeforeEach
  void holdEffects() {
    BEGUN.clear();
    bench.cluster.effectThreads =
        task -> {
          threads.add(task);
          return () -> interrupted.add(task);
        };
  }

  @ParameterizedTest
  @ValueSource(strings = {"cancel", "cancelAndDelete"})
  void runningEffectIsCancelled_itIsInterruptedAndSilenced_andOthersGoOn(String method) {
    String key = start();
    start();

    assertThat(bench.call(X, method, Map.of("key", key)).asBoolean()).isTrue();
    assertThat(interrupted).containsExactly(threads.getFirst());
    assertThat(cancel(key)).isFalse();
    threads.forEach(Runnable::run);

    assertThat(report()).isEqualTo("cancelled done 1");
    assertThat(cancel(key)).isFalse();
    assertThat(cancel("unknown")).isFalse();
  }

  @Test
  void effectHasNotStarted_itNeverDoes() {
    assertThat(bench.call(X, "startAndCancel", Map.of()).asBoolean()).isTrue();
    for (int i = 0; i < 64; i++) {
      start();
    }
    assertThat(cancel(start())).isTrue();
    threads.getFirst().run();

    assertThat(report()).isEqualTo("cancelled cancelled done 1");
    assertThat(threads).hasSize(64);
  }

  @ParameterizedTest
  @ValueSource(strings = {X, "agent/other"})
  void turnOrItsCallerFails_theEffectGoesOnUntilOneSucceeds(String object) {
    String key = start();

    assertThat(bench.await(object, "cancelInX", Map.of("key", key, "thenFails", true), "").code())
        .isEqualTo(Code.REJECTED);
    assertThat(report()).isEqualTo("0");
    assertThat(interrupted).isEmpty();

    bench.call(object, "cancelInX", Map.of("key", key, "thenFails", false));
    assertThat(report()).isEqualTo("cancelled 0");
    assertThat(interrupted).isEqualTo(threads).hasSize(1);
  }

  @Test
  void ownerCrashesAtAnyMomentOfTheCancellation_theHookHearsOfItOnce_andNoEffectRunsOn() {
    int rounds = 0;
    for (int millis = 0; millis < 300; millis += 10) {
      Map<String, String> key = Map.of("key", start());
      bench.send(X, "cancel", key, "key-" + millis, _ -> {});
      bench.world.runFor(millis);
      threads.clear();
      interrupted.clear();
      bench.restartHosts();

      assertThat(bench.await(X, "cancel", key, "key-" + millis).value().toStringUtf8())
          .isEqualTo("true");
      assertThat(report()).isEqualTo("cancelled ".repeat(++rounds) + 0);
      assertThat(interrupted).isEqualTo(threads);
    }
  }

  @Test
  void effectEndsAtAnyMomentOfTheCancellation_theHookAgreesWithWhatThatReturned() {
    var expected = new StringBuilder();
    for (int millis = 0; millis < 100; millis++) {
      bench.send(
          X,
          "cancel",
          Map.of("key", start()),
          "",
          result ->
              expected.append(
                  result.value().toStringUtf8().equals("true") ? "cancelled " : "done "));
      bench.world.runFor(millis);
      threads.getLast().run();
      bench.world.runFor(1000);
    }

    assertThat(report()).startsWith(expected).contains("cancelled", "done");
  }

  @Test
  void theVerdictOnACancellingIsLate_theEffectDoesNotBeginMeanwhile() {
    String key = start();
    bench.cluster.network.loses =
        it ->
            it instanceof Call call
                && List.of(Methods.VERDICT, Methods.INQUIRE).contains(call.getMethod());
    bench.call("agent/other", "cancelInX", Map.of("key", key, "thenFails", false));

    threads.getFirst().run();
    bench.world.runFor(3000);
    bench.cluster.network.loses = _ -> false;

    assertThat(BEGUN).doesNotContain(key);
    assertThat(report()).isEqualTo("cancelled 0");
    assertThat(threads).hasSize(1);
  }

  private String start() {
    String key = bench.call(X, "start", Map.of()).asString();
    bench.world.runFor(500);
    return key;
  }

  private boolean cancel(String key) {
    return bench.call(X, "cancel", Map.of("key", key)).asBoolean();
  }

  private String report() {
    bench.world.runFor(10_000);
    return bench.call(X, "report", Map.of()).asString();
  }
}
