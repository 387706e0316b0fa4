package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.EffectResult;
import io.tenure.api.ReadOnly;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The results of effects wait for their hook in memory, and only so many of them may. */
class EffectResultsTest {
  private static final int RESULT_BYTES = 200_000;

  public static final class Scanner extends DurableObject {
    record Download() implements Effect {
      @Override
      public String run(Context context) {
        return "x".repeat(RESULT_BYTES);
      }
    }

    private final Cell<Integer> done = cell("done", 0);
    private final Cell<Boolean> isBroken = cell("broken", false);

    public void download(int documents, boolean breaks) {
      isBroken.set(breaks);
      for (int i = 0; i < documents; i++) {
        startEffect(new Download());
      }
    }

    @Override
    protected void onEffect(EffectResult result) {
      if (isBroken.get()) {
        throw new IllegalStateException("a passing fault");
      }
      done.update(n -> n + 1);
    }

    @ReadOnly
    public int done() {
      return done.get();
    }
  }

  private final Workbench bench = new Workbench(1, Scanner.class);
  private final List<Runnable> threads = new ArrayList<>();
  private int runs;

  @BeforeEach
  void holdEffects() {
    bench.cluster.effectThreads =
        task -> {
          threads.add(task);
          runs++;
          return () -> {};
        };
  }

  @Test
  void hookFailsForAWhile_fewEffectsRunAhead_andNoneRunsTwice() {
    download("x", 200, true);
    runEffectsFor(20);
    assertThat(runs).isLessThanOrEqualTo(64 + (8 << 20) / RESULT_BYTES + 1);

    download("x", 0, false);
    runEffectsFor(60);
    assertThat(doneBy("x")).isEqualTo(200);
    assertThat(runs).isEqualTo(200);
  }

  @Test
  void failingHooksHaveMoreResultsThanTheirHostsHaveRoomFor_someAreDropped_andOthersGoOn() {
    bench.cluster.heapBytes = 12 << 20;
    bench.cluster.hosts.forEach(SimNode::kill);
    bench.cluster.hosts.forEach(SimNode::start);
    bench.world.runFor(10_000);
    for (int i = 0; i < 10; i++) {
      download("broken" + i, 8, true);
    }
    runEffectsFor(20);
    download("sound", 20, false);
    runEffectsFor(200);
    assertThat(doneBy("sound")).isEqualTo(20);
    assertThat(runs).isGreaterThan(100);

    for (int i = 0; i < 10; i++) {
      download("broken" + i, 0, false);
    }
    runEffectsFor(300);
    for (int i = 0; i < 10; i++) {
      assertThat(doneBy("broken" + i)).isEqualTo(8);
    }
  }

  private void download(String name, int documents, boolean breaks) {
    bench.call("scanner/" + name, "download", Map.of("documents", documents, "breaks", breaks));
  }

  private void runEffectsFor(int seconds) {
    for (int second = 0; second < seconds; second++) {
      bench.world.runFor(1000);
      List<Runnable> started = List.copyOf(threads);
      threads.clear();
      started.forEach(Runnable::run);
    }
  }

  private int doneBy(String name) {
    return bench.call("scanner/" + name, "done", Map.of()).asInt();
  }
}
