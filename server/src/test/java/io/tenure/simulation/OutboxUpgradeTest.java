package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.EffectResult;
import io.tenure.api.ReadOnly;
import io.tenure.api.Undelivered;
import io.tenure.runtime.Application;
import io.tenure.wire.Call;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** In a rolling upgrade, an outbox passes for a while to a host that still has the old jar. */
class OutboxUpgradeTest {
  private static final String SHOP = "shop/x";

  static final class OldJar {
    public static final class Shop extends DurableObject {
      public void rest() {}
    }

    private OldJar() {}
  }

  static final class NewJar {
    public static final class Shop extends DurableObject {
      record Charge() implements Effect {
        @Override
        public String run(Context context) {
          return "paid";
        }
      }

      private final Cell<String> status = cell("status", "");

      public void charge() {
        startEffect(new Charge());
      }

      @Override
      protected void onEffect(EffectResult result) {
        status.set(status.get() + (result.failure().isPresent() ? "failed" : "paid"));
      }

      public void pay() {
        object("shop", "other").send("missing", Map.of());
      }

      @Override
      protected void onUndelivered(Undelivered payment) {
        status.set(status.get() + "refunded");
      }

      @ReadOnly
      public String status() {
        return status.get();
      }
    }

    private NewJar() {}
  }

  private final Workbench bench = new Workbench(1, NewJar.Shop.class);

  @Test
  void messageFailsWhileTheOwnerLacksTheHook_theHookStillHearsOfIt() {
    bench.cluster.network.loses = it -> it instanceof Call call && call.hasOrigin();
    failOverAfter("pay", Application.of(OldJar.Shop.class));

    assertThat(statusAfterTheUpgrade()).isEqualTo("refunded");
  }

  @Test
  void effectEndsWhileTheOwnerLacksTheHook_theHookStillHearsOfIt() {
    failOverAfter("charge", Application.of(OldJar.Shop.class));

    assertThat(statusAfterTheUpgrade()).isEqualTo("paid");
  }

  @Test
  void ownerCannotRunTheEffect_thatUsesUpNoneOfItsAttempts() {
    failOverAfter("charge", Application.of(Dialer.class));

    assertThat(statusAfterTheUpgrade()).isEqualTo("paid");
  }

  private void failOverAfter(String method, Application oldJar) {
    bench.cluster.network.nodes.get(bench.await(SHOP, method, Map.of(), "").owner()).kill();
    bench.cluster.otherTypes = oldJar::type;
    bench.cluster.network.loses = _ -> false;
    bench.world.runFor(60_000);
  }

  private String statusAfterTheUpgrade() {
    bench.cluster.deploy(bench.types::type);
    bench.world.runFor(100_000);
    return bench.call(SHOP, "status", Map.of()).asString();
  }
}
