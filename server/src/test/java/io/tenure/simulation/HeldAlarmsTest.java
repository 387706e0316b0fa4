package io.tenure.simulation;

import static io.tenure.simulation.TradingStorm.diaryOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cluster.Layout;
import io.tenure.simulation.Trader.Note;
import io.tenure.wire.Call;
import io.tenure.wire.Restore;
import io.tenure.wire.WakeUp;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restored cluster has many alarms that are due, and behind them one pending message. */
class HeldAlarmsTest {
  private static final Restore HOLD =
      Restore.newBuilder().setIsComplete(true).setHoldsWork(true).build();

  private final Workbench bench = new Workbench(1, Trader.class, Reminders.class);
  private final Set<String> woken = new HashSet<>();

  @BeforeEach
  void leaveWorkInObjectsThatNoHostHas() {
    setRestore(HOLD);
    for (int i = 0; i < 300; i++) {
      bench.call("reminders/" + i, "setMany", Map.of("count", 1, "at", bench.nowMillis()));
    }
    bench.call("trader/from", "consultLater", Map.of("token", "late"));
    bench.cluster.network.loses = it -> it instanceof Call call && call.hasOrigin();
    bench.call("trader/from", "post", Map.of("to", "to", "tokens", List.of("ok1")));
    bench.restartHosts();
    bench.cluster.network.loses = _ -> false;
    bench.cluster.network.tap =
        message -> {
          if (message instanceof WakeUp wakeUp) {
            woken.add(wakeUp.getObject());
          }
        };
  }

  @Test
  void theHoldLetsMessagesPass_onlyTheSenderIsWoken_andAlarmsRingOnceReleased() {
    setRestore(HOLD.toBuilder().setLetsMessagesPass(true).build());
    bench.world.runFor(45_000);

    assertThat(diaryOf(bench, "to")).extracting(Note::token).containsExactly("ok1");
    assertThat(woken).containsExactly("trader/from");
    assertThat(diaryOf(bench, "from")).extracting(Note::kind).doesNotContain("rang");

    setRestore(HOLD.toBuilder().clearHoldsWork().build());
    bench.world.runFor(120_000);
    assertThat(woken).filteredOn(it -> it.startsWith("reminders/")).hasSize(300);
    assertThat(diaryOf(bench, "from")).extracting(Note::kind).containsOnlyOnce("rang");
  }

  @Test
  void messagesAreHeldToo_noneIsDelivered() {
    bench.world.runFor(45_000);

    assertThat(diaryOf(bench, "to")).isEmpty();
  }

  private void setRestore(Restore restore) {
    SimCluster cluster = bench.cluster;
    for (SimNode node : cluster.network.nodes.values()) {
      var map = cluster.layoutAt(node).map().toBuilder().setRestore(restore);
      cluster.laterLayouts.put(node.id(), new Layout(map.build()));
    }
  }
}
