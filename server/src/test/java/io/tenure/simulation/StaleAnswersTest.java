package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Layout;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Event;
import io.tenure.edge.Invocation;
import io.tenure.edge.Lane;
import io.tenure.edge.ObjectLister;
import io.tenure.edge.ObjectLister.Page;
import io.tenure.edge.Result;
import io.tenure.edge.Subscriber;
import io.tenure.legacy.ProtoBatch;
import io.tenure.wire.Batch;
import io.tenure.wire.Batches;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.Methods;
import io.tenure.wire.RestorePieces;
import io.tenure.wire.RestoreRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Listings and events show what was acknowledged before they were asked for. */
class StaleAnswersTest {
  private static final String X = "shelf/x";

  private final Workbench bench = new Workbench(1, Shelf.class);
  private final Lane lane = bench.cluster.laneOf(bench.cluster.edges.getFirst());

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void objectsMoveToAndFro_everyListingHasThemAll(int seed) {
    var moving = new Workbench(seed, Shelf.class);
    List<String> names = List.of("p", "q", "r", "s");
    names.forEach(name -> moving.call("shelf/" + name, "put", Map.of("id", "a")));
    moving.call("shelf/deleted", "put", Map.of("id", "a"));
    moving.call("shelf/deleted", Methods.DELETE, Map.of());
    Lane mover = moving.cluster.laneOf(moving.cluster.edges.getFirst());
    List<Code> moves = new ArrayList<>();
    names.forEach(name -> keepMoving(mover, "shelf/" + name, "c", moves));
    keepMoving(mover, "shelf/deleted", "c", moves);

    List<CompletableFuture<Page>> whole = new ArrayList<>();
    List<CompletableFuture<Page>> middle = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      ObjectLister lister = Listings.at(moving.cluster, moving.world.pick(moving.cluster.edges));
      whole.add(lister.list("shelf", "", "", 10));
      middle.add(lister.list("shelf", "", "p", 2));
      moving.world.runFor(30);
    }
    moving.world.runFor(10_000);

    assertThat(moves).filteredOn(Code.OK::equals).hasSizeGreaterThan(20);
    assertThat(whole).map(CompletableFuture::join).containsOnly(new Page(names, null));
    assertThat(middle).map(CompletableFuture::join).containsOnly(new Page(List.of("q", "r"), "r"));
  }

  @Test
  void theOnlyObjectOfATypeMovesToAndFro_everyDeployFindsTheType() {
    bench.call(X, "put", Map.of("id", "a"));
    List<Code> moves = new ArrayList<>();
    keepMoving(lane, X, "c", moves);

    List<CompletableFuture<Set<String>>> found = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      found.add(Listings.at(bench.cluster, bench.world.pick(bench.cluster.edges)).types());
      bench.world.runFor(30);
    }
    bench.world.runFor(10_000);

    assertThat(moves).filteredOn(Code.OK::equals).hasSizeGreaterThan(3);
    assertThat(found).map(CompletableFuture::resultNow).containsOnly(Set.of("shelf"));
  }

  private static void keepMoving(Lane lane, String object, String home, List<Code> answers) {
    lane.move(
        object,
        home,
        result -> {
          answers.add(result.code());
          keepMoving(lane, object, home.equals("a") ? "c" : "a", answers);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void edgeHasNotHeardOfANewShard_itsListingWaitsUntilItHas(boolean haveStoresHeard) {
    bench.home = "c";
    bench.call(X, "put", Map.of("id", "a"));
    ClusterMap.Builder older = bench.cluster.layout.map().toBuilder();
    older.removeGroups(older.getGroupsCount() - 1);
    var outdated = new Layout(older.setVersion(older.getVersion() - 1).build());
    SimNode edge = bench.cluster.edges.getFirst();
    bench.cluster.laterLayouts.put(edge.id(), outdated);
    if (!haveStoresHeard) {
      bench.cluster.stores.forEach(store -> bench.cluster.laterLayouts.put(store.id(), outdated));
    }

    CompletableFuture<Page> page = Listings.at(bench.cluster, edge).list("shelf", "", "", 10);
    bench.world.runFor(3000);
    bench.cluster.laterLayouts.clear();
    bench.world.runFor(3000);

    assertThat(page).isCompletedWithValue(new Page(List.of("x"), null));
  }

  @Test
  void edgeKeepsEventsForASlowSocket_oneThatJoinsAfterTheDeletionGetsNone() {
    bench.call(X, "put", Map.of("id", "a"));
    lane.join(X, "a", OptionalLong.of(0), new Listener(/* isReady= */ false));
    bench.world.runFor(2000);
    bench.call(X, "put", Map.of("id", "b"));
    bench.call(X, "put", Map.of("id", "c"));
    bench.call(X, "delete", Map.of("id", ""));

    assertThat(heardAfter(1)).containsExactly("reset 3", "event 4");
  }

  @Test
  void onlyAReplicaThatMissedTheDeletionIsInReach_itsEventsAreNotHandedOut() {
    bench.call(X, "put", Map.of("id", "a"));
    bench.call(X, "put", Map.of("id", "b"));
    bench.world.runFor(3000);
    SimNode lagging = bench.cluster.stores.getFirst();
    for (SimNode other : bench.cluster.stores.subList(1, 3)) {
      bench.cluster.network.cut(lagging, other);
      bench.cluster.network.cut(other, lagging);
      bench.cluster.network.cut(other, bench.cluster.edges.getFirst());
    }
    bench.world.runFor(8000);
    Result deletion;
    do {
      deletion = bench.await(X, Methods.DELETE, Map.of(), "delete");
    } while (deletion.code() != Code.OK);

    assertThat(heardAfter(0)).as("the deletion took number 3").containsExactly("reset 3");
  }

  /** Hosts of 0.3.0 stored an event of no meaning, which the restore's next commit deleted. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAReplicaWithHalfOfARestoreIsInReach_anOpenSocketIsReset(boolean hasOldHostsEvent) {
    bench.call(X, "put", Map.of("id", "a"));
    var listener = new Listener(/* isReady= */ true);
    lane.join(X, "a", OptionalLong.of(1), listener);
    bench.world.runFor(3000);
    SimNode lagging = bench.cluster.stores.getLast();
    bench.cluster.network.forger =
        (_, _, message) ->
            hasOldHostsEvent && message instanceof Batch batch ? withEvent(batch) : message;
    bench.cluster.network.loses =
        message ->
            message instanceof Batch batch
                && Batches.operationsOf(batch).stream()
                    .anyMatch(it -> it.getCommit().getDeletesObject());

    restore(RestoreRequest.newBuilder().setFormat(Formats.NEWEST).setNumber(1).setPieces(1));
    restore(RestoreRequest.newBuilder());
    List<SimNode> others = bench.cluster.stores.subList(0, 2);
    for (SimNode other : others) {
      bench.cluster.network.cut(other, lagging);
      bench.cluster.network.cut(other, bench.cluster.edges.getFirst());
    }
    bench.cluster.network.loses = _ -> false;
    bench.world.runFor(10_000);
    others.forEach(it -> bench.cluster.network.mend(it, bench.cluster.edges.getFirst()));
    bench.world.runFor(10_000);

    assertThat(listener.heard).containsExactly("reset 2");
  }

  private void restore(RestoreRequest.Builder request) {
    ByteString arguments = request.build().toByteString();
    lane.call(
        new Client(), new Invocation(X, Methods.RESTORE, arguments, false, "", "", false), _ -> {});
    bench.world.runFor(600);
  }

  private static Batch withEvent(Batch batch) {
    ProtoBatch.Builder forged = Batches.open(batch);
    forged.getOperationsBuilderList().stream()
        .filter(
            it ->
                it.getCommit().getWritesList().stream()
                    .anyMatch(row -> row.hasValue() && row.getKey().equals(RestorePieces.keyOf(0))))
        .forEach(it -> it.getCommitBuilder().addEvents(ByteString.copyFromUtf8("null")));
    return Batches.flat(forged.build());
  }

  private List<String> heardAfter(long number) {
    var listener = new Listener(/* isReady= */ true);
    lane.join(X, "a", OptionalLong.of(number), listener);
    bench.world.runFor(10_000);
    return listener.heard;
  }

  private static final class Listener implements Subscriber {
    final List<String> heard = new ArrayList<>();
    private final boolean isReady;

    Listener(boolean isReady) {
      this.isReady = isReady;
    }

    @Override
    public void joined(long number) {}

    @Override
    public void refused(Result why) {
      heard.add("refused");
    }

    @Override
    public void event(Event event) {
      heard.add("event " + event.number);
    }

    @Override
    public void reset(long number) {
      heard.add("reset " + number);
    }

    @Override
    public void stranded() {}

    @Override
    public boolean isReady() {
      return isReady;
    }
  }
}
