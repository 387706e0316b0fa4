package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.EffectResult;
import io.tenure.api.ReadOnly;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Work that passes through several stages, and does not go round in a circle, finishes. */
class PipelineTest {
  public static final class Pipeline extends DurableObject {
    record Step(int stepsLeft, int growthBytes, String load) implements Effect {
      @Override
      public Void run(Context context) {
        return null;
      }
    }

    private final Cell<Integer> stored = cell("stored", 0);

    public void start(int jobs, int steps, int growthBytes) {
      for (int i = 0; i < jobs; i++) {
        startEffect(new Step(steps, growthBytes, ""));
      }
    }

    @Override
    protected void onEffect(EffectResult result) {
      Step step = (Step) result.effect();
      String load =
          step.load.isEmpty() ? "x".repeat(500_000) : step.load + "x".repeat(step.growthBytes);
      if (step.stepsLeft > 0) {
        startEffect(new Step(step.stepsLeft - 1, step.growthBytes, load));
      } else {
        object(Pipeline.class, name()).send(Pipeline::passOn, load);
      }
    }

    public void passOn(String load) {
      object(Pipeline.class, "archive").send(Pipeline::store, load);
    }

    public void store(String load) {
      stored.update(n -> n + 1);
    }

    @ReadOnly
    public int stored() {
      return stored.get();
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 200000"})
  void firstStageFillsTheOutboxToItsCeiling_everyJobFinishes(int steps, int growthBytes) {
    var bench = new Workbench(1, Pipeline.class);
    bench.call(
        "pipeline/x", "start", Map.of("jobs", 90, "steps", steps, "growthBytes", growthBytes));
    bench.world.runFor(1_200_000);

    assertThat(bench.call("pipeline/archive", "stored", Map.of()).asInt()).isEqualTo(90);
  }
}
