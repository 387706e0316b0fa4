package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.DurableObject;
import io.tenure.wire.Call;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deploy must know of a type whose objects do not exist, but still have work to do. */
class TypesWithOutboxesTest {
  public static final class Mailer extends DurableObject {
    public void post(boolean deletes) {
      object("shelf", "x").send("put", Map.of("id", "a"));
      if (deletes) {
        deleteObject();
      }
    }
  }

  private final Workbench bench = new Workbench(1, Mailer.class, Shelf.class);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void senderIsDeletedOrHasNoState_itsTypeCountsUntilTheMessageIsDelivered(boolean deletes) {
    bench.cluster.network.loses = it -> it instanceof Call call && call.hasOrigin();
    bench.insist("mailer/x", "post", Map.of("deletes", deletes));

    for (int check = 0; check < 20; check++) {
      assertThat(types()).containsExactly("mailer");
    }
    bench.cluster.network.loses = _ -> false;
    bench.world.runFor(90_000);

    assertThat(types()).containsExactly("shelf");
  }

  private Set<String> types() {
    var types = Listings.at(bench.cluster, bench.cluster.edges.getFirst()).types();
    bench.world.runFor(5_000);
    return types.resultNow();
  }
}
