package io.tenure.simulation;

import static io.tenure.simulation.Actor.add;
import static io.tenure.simulation.Actor.call;
import static io.tenure.simulation.Actor.deed;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.admin.Envoy;
import io.tenure.admin.StateReader.StatePage;
import io.tenure.admin.StateSelection;
import io.tenure.edge.ObjectLister;
import io.tenure.wire.Address;
import io.tenure.wire.Methods;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * Listings and the state view read a shard, and not the owner. They still show every turn that was
 * acknowledged, although its callees apply their parts only afterwards.
 */
class PreparedCalleeViewsTest {
  private final Stage stage = new Stage();
  private final SimCluster cluster = stage.bench.cluster;
  private final SimNode edge = cluster.edges.getLast();

  @Test
  void acknowledgedTurnHasCreatedAndDeletedCallees_aListingWaitsUntilItCanShowBoth() {
    stage.play("b", add());
    stage.loseCallsOf(Methods.VERDICT, Methods.INQUIRE);
    stage.play("a", call("b", deed("delete")), call("new", add()));

    CompletableFuture<ObjectLister.Page> listing = list();
    deliverVerdictsLate();

    assertThat(listing.resultNow().names()).containsExactly("new");
  }

  @Test
  void acknowledgedTurnHasWrittenToACallee_theStateViewWaitsUntilItCanShowThat() {
    stage.loseCallsOf(Methods.VERDICT, Methods.INQUIRE);
    stage.play("a", call("b", add()));

    CompletableFuture<StatePage> state = stateOf("actor/b");
    deliverVerdictsLate();

    assertThat(state.resultNow().entries()).hasSize(1);
  }

  @Test
  void calleesArePreparedOverAndOver_neitherViewWaitsForTheLaterTurns() {
    for (int i = 0; i < 150; i++) {
      stage.start("root" + i, call("hot" + i % 5, add()));
      stage.world.runFor(7);
    }

    CompletableFuture<ObjectLister.Page> listing = list();
    CompletableFuture<StatePage> state = stateOf("actor/hot0");
    stage.world.runFor(2000);

    assertThat(listing).isCompleted();
    assertThat(state).isCompleted();
  }

  private void deliverVerdictsLate() {
    stage.world.runFor(1500);
    stage.mend();
    stage.repeat(stage.lastCalls.get(Methods.VERDICT));
    stage.world.runFor(10_000);
  }

  private CompletableFuture<ObjectLister.Page> list() {
    return Listings.at(cluster, edge).list("actor", "", "", 100);
  }

  private CompletableFuture<StatePage> stateOf(String object) {
    Address address = Address.member(edge.id());
    var envoy = new Envoy(cluster.context(edge, address), Optional::empty);
    edge.mailboxes.put(address.mailbox(), envoy);
    return envoy.state(object, StateSelection.ALL, 100);
  }
}
