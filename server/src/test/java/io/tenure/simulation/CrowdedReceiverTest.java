package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.edge.Code;
import io.tenure.wire.Call;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Thousands of objects on one host each have a message for a receiver that does not answer. */
class CrowdedReceiverTest {
  private static final int SENDERS = 5000;

  public static final class Inbox extends DurableObject {
    private final Cell<Long> count = cell("count", 0L);

    public void post(String to) {
      object(Inbox.class, to).send(Inbox::take);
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

  @BeforeEach
  void sendInVain() {
    bench.home = "c";
    bench.cluster.fixedTurnNanos = 1;
    bench.call("inbox/crowded", "take", Map.of());
    bench.cluster.network.loses = CrowdedReceiverTest::isForCrowded;
    for (int i = 0; i < SENDERS; i++) {
      post("inbox/sender" + i);
      bench.world.runFor(i % 100 == 0 ? 100 : 0);
    }
    bench.world.runFor(10_000);
  }

  @Test
  void theyWait_fewOfThemSendOrWrite_andEachMessageAppliesOnceInTheEnd() {
    Set<String> sending = new HashSet<>();
    bench.cluster.network.tap =
        it -> {
          if (isForCrowded(it)) {
            sending.add(((Call) it).getOrigin().getObject());
          }
        };
    double commitsBefore = commits();
    bench.world.runFor(10_000);

    assertThat(sending.size()).isBetween(1, SENDERS / 3);
    assertThat(commits() - commitsBefore).isBetween(1.0, 3.0 * SENDERS);

    bench.cluster.network.loses = _ -> false;
    bench.world.runFor(30_000);
    assertThat(countOf("crowded")).isEqualTo(1 + SENDERS);
  }

  @Test
  void theirHostIsLost_eachMessageAppliesOnce_andALaterOneToAnotherIsNotLate() {
    String last = "inbox/sender" + (SENDERS - 1);
    bench.cluster.network.loses = it -> it instanceof Call call && call.getOrigin().hasEnvelope();
    bench.call(last, "post", Map.of("to", "other"));
    bench.restartHosts();
    bench.cluster.network.loses = _ -> false;
    bench.world.runFor(7000);

    assertThat(countOf("other")).isOne();
    bench.world.runFor(40_000);
    assertThat(countOf("crowded")).isEqualTo(1 + SENDERS);
  }

  private void post(String sender) {
    bench.send(
        sender,
        "post",
        Map.of("to", "crowded"),
        "first",
        result -> {
          if (result.code() != Code.OK) {
            bench.world.after(100_000_000, () -> post(sender));
          }
        });
  }

  private static boolean isForCrowded(Object message) {
    return message instanceof Call call && call.getObject().equals("inbox/crowded");
  }

  private double commits() {
    return bench.cluster.meters.counter("tenure.host.commits").count();
  }

  private long countOf(String name) {
    return bench.call("inbox/" + name, "count", Map.of()).asLong();
  }
}
