package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Alarm;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ObjectRef;
import io.tenure.api.ReadOnly;
import io.tenure.edge.Code;
import io.tenure.wire.Call;
import io.tenure.wire.Methods;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A turn's calls take about six of their ten seconds, and then a callee calls independently. A
 * second run would not fit. Nothing else runs, and nothing fails.
 */
class LateIndependentCallTest {
  public static final class Shop extends DurableObject {
    private final Cell<Long> count = cell("count", 0L);

    public void order() {
      for (int i = 0; i < 28; i++) {
        at("stock").call(Shop::count);
      }
      at("broker").call(Shop::charge);
      add();
    }

    public void arrange(String root) {
      if (root.equals("message")) {
        at("x").send(Shop::order);
      } else {
        setAlarm("order", now());
      }
    }

    @Override
    protected void onAlarm(Alarm alarm) {
      order();
    }

    public void charge() {
      at("card").independently("charge").call(Shop::add);
    }

    public void add() {
      count.update(it -> it + 1);
    }

    @ReadOnly
    public long count() {
      return count.get();
    }

    private ObjectRef<Shop> at(String name) {
      return object(Shop.class, name);
    }
  }

  private final Workbench bench = new Workbench(1, Shop.class);

  @BeforeEach
  void slowTurnsDown() {
    bench.cluster.network.hasHiccups = false;
    bench.cluster.groups.forEach(group -> group.dropsWork = false);
    bench.cluster.fixedTurnNanos = 100_000_000;
    bench.world.runFor(5000);
  }

  @Test
  void aClientAsks_itsFirstRequestSucceeds_andARepeatAddsNothing() {
    assertThat(bench.await("shop/x", "order", Map.of(), "k").code()).isEqualTo(Code.OK);
    bench.world.runFor(1000);

    assertThat(bench.await("shop/x", "order", Map.of(), "k").code()).isEqualTo(Code.OK);
    assertThat(countOf("x")).isOne();
    assertThat(countOf("card")).isOne();
  }

  @Test
  void theHostsAreLostAfterTheCalleesCall_theRootHasItsNotice_andTheRetryAddsNoCharge() {
    bench.cluster.network.loses =
        it -> it instanceof Call call && call.getMethod().equals(Methods.PREPARE);
    bench.send("shop/x", "order", Map.of(), "k", _ -> {});
    bench.world.runFor(8500);
    assertThat(countOf("card")).isOne();
    bench.restartHosts();
    bench.world.runFor(20_000);
    bench.cluster.network.loses = _ -> false;

    assertThat(bench.await("shop/x", "add", Map.of(), "k").code()).isEqualTo(Code.KEY_REUSED);
    assertThat(bench.await("shop/x", "order", Map.of(), "k").code()).isEqualTo(Code.OK);
    assertThat(countOf("x")).isOne();
    assertThat(countOf("card")).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"message", "alarm"})
  void itIsSavedWork_theTurnIsDoneOnce(String root) {
    bench.call(root.equals("alarm") ? "shop/x" : "shop/sender", "arrange", Map.of("root", root));
    bench.world.runFor(120_000);

    assertThat(countOf("card")).isOne();
    assertThat(countOf("x")).isOne();
  }

  private long countOf(String name) {
    return bench.call("shop/" + name, "count", Map.of()).asLong();
  }
}
