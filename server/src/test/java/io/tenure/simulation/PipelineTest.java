package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.EffectResult;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import java.util.Map;
import org.junit.jupiter.api.Test;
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

  /** After eight small stages its jobs grow until they fill the outbox, and then once more. */
  public static final class Fan extends DurableObject {
    static final int JOBS = 8;
    static final int PARTS = 8;

    record Part(int number, String load) implements Effect {
      @Override
      public Void run(Context context) {
        return null;
      }
    }

    private final Cell<Integer> grown = cell("grown", 0);
    private final Cell<Integer> finished = cell("finished", 0);

    public void start() {
      for (int i = 0; i < JOBS; i++) {
        startEffect(new Part(0, ""));
      }
    }

    @Override
    protected void onEffect(EffectResult result) {
      int number = ((Part) result.effect()).number;
      if (number < 8) {
        startEffect(new Part(number + 1, ""));
      } else if (number == 8) {
        grown.update(n -> n + 1);
        for (int i = 0; i < PARTS; i++) {
          startEffect(new Part(9, "x".repeat(1_040_000)));
        }
      } else if (grown.get() < JOBS) {
        throw new Rejected("the parts wait until all jobs have grown");
      } else if (number == 9) {
        startEffect(new Part(10, "x".repeat(1_045_000)));
      } else {
        finished.update(n -> n + 1);
      }
    }

    @ReadOnly
    public int finished() {
      return finished.get();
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

  @Test
  void workStillGrowsAfterTheLastStage_everyJobFinishes() {
    var bench = new Workbench(1, Fan.class);
    bench.call("fan/x", "start", Map.of());
    bench.world.runFor(600_000);

    assertThat(bench.call("fan/x", "finished", Map.of()).asInt()).isEqualTo(Fan.JOBS * Fan.PARTS);
  }
}
