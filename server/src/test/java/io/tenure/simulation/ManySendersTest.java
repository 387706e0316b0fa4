package io.tenure.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Messages from many senders reach an object that has none of their rows in memory. */
class ManySendersTest {
  private static final int SENDERS = 600;

  public static final class Inbox extends DurableObject {
    private final Cell<Long> count = cell("count", 0L);

    public void post() {
      object(Inbox.class, "busy").send(Inbox::take);
    }

    public void take() {
      count.update(n -> n + 1);
    }

    @ReadOnly
    public long count() {
      return count.get();
    }
  }

  private final Workbench bench = new Workbench(1, Inbox.class);

  @Test
  void theNewOwnersLoadsAreSlow_aClientsWriteDoesNotWaitForOneLoadAfterAnother() {
    bench.cluster.fixedTurnNanos = 1;
    bench.call("inbox/busy", "take", Map.of());
    bench.home = "b";
    postFromAll();
    bench.world.runFor(5000);
    bench.cluster.network.nodes.get(owner()).kill();
    bench.world.runFor(10_000);
    bench.cluster.network.extraDelayNanos.put(owner(), MILLISECONDS.toNanos(100));

    postFromAll();
    long longestMillis = 0;
    int writes = 10;
    for (int i = 0; i < writes; i++) {
      long beganNanos = bench.world.nowNanos();
      bench.call("inbox/busy", "take", Map.of());
      longestMillis =
          Math.max(longestMillis, NANOSECONDS.toMillis(bench.world.nowNanos() - beganNanos));
    }
    bench.world.runFor(5000);

    assertThat(longestMillis).isLessThan(3000);
    assertThat(bench.call("inbox/busy", "count", Map.of()).asLong())
        .isEqualTo(1 + 2 * SENDERS + writes);
  }

  private void postFromAll() {
    for (int i = 0; i < SENDERS; i++) {
      bench.send("inbox/sender" + i, "post", Map.of(), "", _ -> {});
    }
  }

  private String owner() {
    return bench.await("inbox/busy", "count", Map.of(), "").owner();
  }
}
