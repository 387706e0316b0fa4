package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.EffectResult;
import io.tenure.api.Failure;
import io.tenure.api.ReadOnly;
import io.tenure.runtime.Application;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.outgoing.EffectRun;
import io.tenure.runtime.outgoing.EffectSteps;
import io.tenure.wire.Batch;
import io.tenure.wire.Entry;
import io.tenure.wire.Operations;
import io.tenure.wire.StateKeys;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Effects run on the test's thread here, and the world goes on whenever one waits for a step. */
class EffectStepsTest {
  private static final String X = "agent/x";
  private static final ScopedValue<Effect> CODE = ScopedValue.newInstance();

  public static final class Agent extends DurableObject {
    record Think() implements Effect {
      @Override
      public Object run(Context context) throws Exception {
        return CODE.get().run(context);
      }
    }

    private final Cell<String> outcome = cell("outcome", "");

    public String start() {
      return startEffect(new Think());
    }

    public boolean cancel(String key) {
      return cancelEffect(key);
    }

    @Override
    protected void onEffect(EffectResult result) {
      String before = outcome.get();
      // The steps must go even in a turn that has deleted the object.
      deleteObject();
      outcome.set(before + result.failure().map(Failure::detail).orElse("" + result.value()));
    }

    @ReadOnly
    public String outcome() {
      return outcome.get();
    }
  }

  private final Queue<Runnable> threads = new ArrayDeque<>();
  private final Set<ByteString> stepRows = new HashSet<>();
  private Workbench bench;
  private World world;
  private String key;
  private int works;

  /** Those of the latest run. Their methods do not wait. */
  private EffectSteps stepsOfHost;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void faultsStrikeAtAnyMoment_noStepEverGivesTwoResults_andFewAreRepeated(long seed) {
    start(seed);
    Map<Integer, Set<Integer>> results = new HashMap<>();
    List<Long> epochs = new ArrayList<>();

    String outcome =
        outcomeOf(
            context -> {
              epochs.add(context.epoch());
              for (int i = 0; i < 30; i++) {
                int result = context.step("step " + i, int.class, this::workAmidFaults);
                results.computeIfAbsent(i, _ -> new HashSet<>()).add(result);
              }
              return 30;
            });

    assertThat(outcome).isEqualTo("30");
    assertThat(results.values()).hasSize(30).allMatch(it -> it.size() == 1);
    assertThat(Set.copyOf(epochs)).hasSizeGreaterThan(2);
    assertThat(works).isLessThanOrEqualTo(30 + epochs.size() - 1);
    assertThat(stepRows).isEmpty();
  }

  private int workAmidFaults() {
    if (world.chance(0.3)) {
      world.after(world.nanosBetween(0, 60), this::disturb);
    }
    world.runFor(20);
    return ++works;
  }

  private void disturb() {
    switch (world.random.nextInt(4)) {
      case 0 -> bench.cluster.hosts.forEach(bench::restart);
      case 1 -> bench.cluster.deploy(waitingTypesOf(Application.of(Agent.class)));
      case 2 ->
          bench
              .cluster
              .laneOf(world.pick(bench.cluster.edges))
              .move(X, world.pick(List.of("a", "c")), _ -> {});
      default -> {
        SimNode host = world.pick(bench.cluster.hosts);
        host.freeze();
        world.after(world.nanosBetween(0, 8000), host::thaw);
      }
    }
  }

  @Test
  void everyStepIsSlowAndFailsOnce_eachSavedOneRenewsTheTimeAndTheAttempts() {
    start(1);

    String outcome =
        outcomeOf(
            context -> {
              for (int i = 0; i < 8; i++) {
                context.step("fails " + i, this::failEverySecondTime);
              }
              context.step("slow", () -> world.runFor(17 * 60_000));
              context.step("slow again", () -> world.runFor(17 * 60_000));
              return works;
            });

    assertThat(outcome).isEqualTo("16");
  }

  private void failEverySecondTime() throws IOException {
    if (++works % 2 == 1) {
      throw new IOException("the model is busy");
    }
  }

  @Test
  void itIsCancelledDuringAStep_thatIsNotSaved_andTheEarlierOnesGo() {
    start(1);

    String outcome =
        outcomeOf(
            context -> {
              context.step("first", () -> {});
              assertThat(stepRows).hasSize(2);
              context.step("second", () -> bench.call(X, "cancel", Map.of("key", key)));
              return ++works;
            });

    assertThat(outcome).isEqualTo("the effect was cancelled");
    assertThat(works).isZero();
    assertThat(stepRows).isEmpty();
  }

  @Test
  void newCodeCannotReadAStep_theEffectWaitsForCodeThatCan_whateverItCatches() {
    start(1);
    runEffectsFor(
        1,
        context -> {
          context.step("plan", String.class, () -> "text");
          throw new IOException("not yet");
        });

    runEffectsFor(
        300,
        context -> {
          try {
            return context.step("plan", long.class, () -> 7L);
          } catch (RuntimeException _) {
            return "caught";
          }
        });

    assertThat(outcomeOf(context -> context.step("plan", String.class, () -> "again")))
        .isEqualTo("\"text\"");
  }

  @Test
  void oneStepIsBeingSaved_anotherBeginsWithoutWaitingForThat() {
    start(1);

    String outcome =
        outcomeOf(
            context -> {
              context.step("first", () -> {});
              var saving = stepsOfHost.save("slow", ByteString.copyFromUtf8("1"));
              var search = stepsOfHost.find("new");
              while (!search.isDone()) {
                world.runFor(1);
              }
              return saving.isDone();
            });

    assertThat(outcome).isEqualTo("false");
  }

  @Test
  void itsResultsPassTheLimit_itFailsAndLeavesNothing() {
    start(1);

    String outcome =
        outcomeOf(
            context -> {
              for (int i = 0; ; i++) {
                context.step("large " + i, byte[].class, () -> new byte[2_000_000]);
              }
            });

    assertThat(outcome).contains("64 MiB of results; 'large 33' is beyond that");
    assertThat(stepRows).isEmpty();
  }

  private void start(long seed) {
    bench = new Workbench(seed, Agent.class);
    world = bench.world;
    bench.cluster.otherTypes = waitingTypesOf(bench.types);
    bench.cluster.effectThreads =
        task -> {
          threads.add(task);
          return () -> {};
        };
    bench.cluster.network.tap = this::noteStepRows;
    key = bench.call(X, "start", Map.of()).asString();
  }

  private void noteStepRows(Object message) {
    if (message instanceof Batch batch) {
      for (Operations.Step step : Operations.of(batch)) {
        for (Entry write : step.isCommit() ? step.commit().copyOfWrites() : List.<Entry>of()) {
          if (write.getKey().startsWith(StateKeys.EFFECT_STEPS)) {
            var _ =
                write.hasValue() ? stepRows.add(write.getKey()) : stepRows.remove(write.getKey());
          }
        }
      }
    }
  }

  private String outcomeOf(Effect code) {
    runEffectsFor(200, code);
    return bench.call(X, "outcome", Map.of()).asString();
  }

  private void runEffectsFor(int seconds, Effect code) {
    for (int second = 0; second < seconds; second++) {
      world.runFor(1000);
      while (!threads.isEmpty()) {
        ScopedValue.where(CODE, code).run(threads.remove());
      }
    }
  }

  private Function<String, Optional<ObjectType>> waitingTypesOf(Application application) {
    ObjectType type = application.type("agent").orElseThrow();
    InvocationHandler handler =
        (_, method, arguments) ->
            arguments != null && arguments[0] instanceof EffectRun run
                ? type.runEffect(
                    new EffectRun(
                        run.object(), run.effect(), run.epoch(), new Waiting(run.progress())))
                : method.invoke(type, arguments);
    var waiting =
        (ObjectType)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectType.class}, handler);
    return _ -> Optional.of(waiting);
  }

  private final class Waiting implements EffectRun.Progress, EffectSteps {
    private final EffectRun.Progress host;

    Waiting(EffectRun.Progress host) {
      this.host = host;
    }

    @Override
    public void emit(ByteString json) throws InterruptedException {
      host.emit(json);
    }

    @Override
    public EffectSteps steps() {
      stepsOfHost = host.steps();
      return this;
    }

    @Override
    public CompletableFuture<Optional<ByteString>> find(String name) {
      return awaited(host.steps().find(name));
    }

    @Override
    public CompletableFuture<?> save(String name, ByteString result) throws InterruptedException {
      return awaited(host.steps().save(name, result));
    }

    /** A host that has been killed never answers. */
    private <T> CompletableFuture<T> awaited(CompletableFuture<T> answer) {
      for (int millis = 0; millis < 30_000 && !answer.isDone(); millis += 5) {
        world.runFor(5);
      }
      answer.cancel(false);
      return answer;
    }
  }
}
