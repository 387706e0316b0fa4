package io.tenure.simulation;

import static io.tenure.simulation.TradingStorm.diaryOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.simulation.Trader.Note;
import io.tenure.simulation.Trader.Visit;
import io.tenure.wire.WakeUp;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Here an effect's thread does nothing until the test lets it, and so takes as long as needed. */
class EffectsTest {
  private static final String X = "trader/x";

  private final Workbench bench = new Workbench(1, Trader.class);
  private final World world = bench.world;
  private final List<Runnable> threads = new ArrayList<>();
  private final List<Runnable> interrupted = new ArrayList<>();

  @BeforeEach
  void holdEffects() {
    Trader.OUTSIDE.remove();
    bench.cluster.effectThreads =
        task -> {
          threads.add(task);
          return () -> interrupted.add(task);
        };
  }

  @Test
  void effectTakesTenMinutes_itsObjectServesMeanwhile_andIsNeitherReleasedNorWoken() {
    List<Object> wakeUps = new ArrayList<>();
    bench.cluster.network.tap =
        message -> {
          if (message instanceof WakeUp) {
            wakeUps.add(message);
          }
        };
    start("ok");
    world.runFor(600_000);
    assertThat(outcomes()).isEmpty();
    finish(threads.getFirst());

    assertThat(outcomes()).containsExactly("ok!");
    assertThat(threads).hasSize(1);
    assertThat(wakeUps).isEmpty();
  }

  @Test
  void effectNeverEnds_itIsInterruptedAndReportedAfterHalfAnHour() {
    start("ok");
    world.runFor(28 * 60_000);
    assertThat(interrupted).isEmpty();
    world.runFor(4 * 60_000);
    finish(threads.getFirst());

    assertThat(interrupted).isEqualTo(threads).hasSize(1);
    assertThat(outcomes()).containsExactly("timeout");
  }

  @Test
  void ownerIsCutOff_itsRunIsInterrupted_andTheNextOwnerRunsItUnderTheSameKey() {
    String owner = bench.await(X, "start", Map.of("token", "break"), "").owner();
    world.runFor(500);
    finish(threads.getFirst());
    world.runFor(1000);
    assertThat(threads).hasSize(2);
    SimNode host = bench.cluster.network.nodes.get(owner);
    for (SimNode other : bench.cluster.network.nodes.values()) {
      bench.cluster.network.cut(host, other);
      bench.cluster.network.cut(other, host);
    }
    world.runFor(10_000);
    assertThat(interrupted).containsExactly(threads.get(1));
    assertThat(threads).hasSize(3);
    finish(threads.get(2));

    List<Visit> visits = Trader.OUTSIDE.get();
    assertThat(visits.getLast().key()).isEqualTo(visits.getFirst().key());
    assertThat(visits.getLast().epoch()).isGreaterThan(visits.getFirst().epoch());
  }

  @ParameterizedTest
  @ValueSource(longs = {600_000, 86_400_000})
  void clocksWereAheadWhenItStartedAndItsOwnerCrashes_theNextOwnerRunsIt(long errorMillis) {
    Collection<SimNode> nodes = bench.cluster.network.nodes.values();
    world.runFor(5000);
    nodes.forEach(node -> node.setWallError(errorMillis));
    SimNode owner =
        bench.cluster.network.nodes.get(bench.await(X, "start", Map.of("token", "ok"), "").owner());
    world.runFor(20_000);
    assertThat(threads).hasSize(1);

    owner.kill();
    nodes.forEach(node -> node.setWallError(0));
    world.runFor(10_000);

    assertThat(threads).hasSize(2);
    List<Object> messages = new ArrayList<>();
    bench.cluster.network.tap = messages::add;
    world.runFor(60_000);
    assertThat(messages).noneMatch(WakeUp.class::isInstance);
  }

  @Test
  void objectStartsMany_sixtyFourRunAtATime() {
    for (int i = 0; i < 70; i++) {
      start("ok" + i);
    }
    assertThat(threads).hasSize(64);
    finish(threads.get(10));

    assertThat(threads).hasSize(65);
    assertThat(outcomes()).containsExactly("ok10!");
  }

  @Test
  void hookCannotRunForAWhile_itIsRetried_andTheEffectIsNotRunAgain() {
    boolean[] isBroken = {true};
    // Another jar would mean another activation, which runs the effect again. So this type fails at
    // will.
    InvocationHandler type =
        (_, method, arguments) -> {
          Object result = method.invoke(bench.types.type("trader").orElseThrow(), arguments);
          return result instanceof ObjectType.Instance sound
              ? (ObjectType.Instance)
                  (name, input, state) ->
                      isBroken[0] && name.equals(ObjectType.EFFECT_HOOK)
                          ? new Outcome.Failed("broken")
                          : sound.run(name, input, state)
              : result;
        };
    Object failing =
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {ObjectType.class}, type);
    bench.cluster.otherTypes = _ -> Optional.of((ObjectType) failing);
    start("ok");
    finish(threads.getFirst());
    world.runFor(10_000);
    isBroken[0] = false;
    assertThat(outcomes()).isEmpty();
    world.runFor(20_000);

    assertThat(outcomes()).containsExactly("ok!");
    assertThat(threads).hasSize(1);
  }

  private void start(String token) {
    bench.call(X, "start", Map.of("token", token));
    world.runFor(100);
  }

  private void finish(Runnable thread) {
    thread.run();
    world.runFor(1000);
  }

  private List<String> outcomes() {
    return diaryOf(bench, "x").stream()
        .filter(note -> note.kind().equals("finished"))
        .map(Note::detail)
        .toList();
  }
}
