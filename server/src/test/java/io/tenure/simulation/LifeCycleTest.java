package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tenure.api.spi.JsonMapping;
import io.tenure.edge.Code;
import io.tenure.edge.ObjectLister.Page;
import io.tenure.edge.Result;
import io.tenure.simulation.Shelf.Receipt;
import io.tenure.wire.Methods;
import io.tenure.wire.WakeUp;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Deleting and listing objects, and clearing and counting maps. */
class LifeCycleTest {
  private static final String X = "shelf/x";

  private record Change(String method, String id, String key) {}

  private final Workbench bench = new Workbench(1, Shelf.class, Reminders.class);

  @Test
  void underAnyFaults_changesAndTheirRetriesApplyOnceInOneOrder() {
    LongStream.rangeClosed(1, Long.getLong("seeds", 300))
        .parallel()
        .forEach(
            seed ->
                assertThatCode(() -> storm(seed)).as("seed %d", seed).doesNotThrowAnyException());
  }

  private static void storm(long seed) {
    var bench = new Workbench(seed, Shelf.class);
    World world = bench.world;
    var nemesis = new Nemesis(world, bench.cluster);
    nemesis.strikeEvery(2000);
    List<Change> changes = new ArrayList<>();
    Map<Change, Receipt> firstReceipts = new HashMap<>();
    for (int i = 0; i < 120; i++) {
      if (changes.isEmpty() || world.chance(0.7)) {
        String method =
            world.pick(List.of("put", "put", "put", "put", "put", "remove", "clear", "delete"));
        changes.add(new Change(method, "id" + world.random.nextInt(12), "key" + i));
      }
      Change change = world.chance(0.7) ? changes.getLast() : world.pick(changes);
      bench.send(
          X,
          change.method,
          Map.of("id", change.id),
          change.key,
          result -> {
            if (result.code() == Code.OK) {
              firstReceipts.putIfAbsent(change, receiptIn(result));
            }
          });
      world.runFor(world.random.nextInt(300));
    }
    nemesis.mendAll();
    world.runFor(20_000);

    // A last retry settles each change: it applies now, or gives its first receipt again.
    var inOrder = new TreeMap<Long, Map.Entry<Change, Receipt>>();
    for (Change change : changes) {
      Receipt receipt =
          receiptIn(bench.await(X, change.method, Map.of("id", change.id), change.key));
      assertThat(receipt).isEqualTo(firstReceipts.getOrDefault(change, receipt));
      inOrder.put(receipt.number(), Map.entry(change, receipt));
    }
    assertThat(inOrder).hasSameSizeAs(changes);
    assertThat(inOrder.lastKey()).isEqualTo(changes.size());
    Set<String> ids = replay(List.copyOf(inOrder.values()));

    bench.cluster.hosts.forEach(SimNode::kill);
    bench.cluster.hosts.forEach(SimNode::start);
    world.runFor(10_000);
    assertThat(bench.call(X, "ids", Map.of()))
        .map(JsonNode::asString)
        .containsExactlyElementsOf(ids);
    boolean isDeleted = inOrder.lastEntry().getValue().getKey().method.equals("delete");
    assertThat(list(bench, "", "", 10).names()).hasSize(isDeleted ? 0 : 1);
  }

  private static Set<String> replay(List<Map.Entry<Change, Receipt>> history) {
    Set<String> ids = new TreeSet<>();
    long puts = 0;
    for (var step : history) {
      Change change = step.getKey();
      switch (change.method) {
        case "put" -> ids.add(change.id);
        case "remove" -> ids.remove(change.id);
        default -> ids.clear();
      }
      puts = change.method.equals("delete") ? 0 : puts + (change.method.equals("put") ? 1 : 0);
      assertThat(step.getValue())
          .isEqualTo(new Receipt(step.getValue().number(), ids.size(), puts));
    }
    return ids;
  }

  @Test
  void jarHasDroppedTheType_anOperatorCanStillDeleteItsObjects() {
    bench.call(X, "put", Map.of("id", "a"));
    bench.cluster.otherTypes = _ -> Optional.empty();
    assertThat(bench.await(X, "ids", Map.of(), "").code()).isEqualTo(Code.UNKNOWN_TYPE);

    assertThat(bench.await(X, Methods.DELETE, Map.of(), "").code()).isEqualTo(Code.OK);
    assertThat(list(bench, "", "", 10).names()).isEmpty();
  }

  @Test
  void operatorDeletesAnObject_itsStateAndAlarmsGoButItsNumbersAndKeysStay() {
    Result first = bench.await(X, "put", Map.of("id", "a"), "key");
    bench.call(X, "remind", Map.of());

    bench.call(X, Methods.DELETE, Map.of());
    List<Object> sent = new ArrayList<>();
    bench.cluster.network.tap = sent::add;
    bench.world.runFor(200_000);

    assertThat(sent).noneMatch(WakeUp.class::isInstance);
    assertThat(bench.await(X, "put", Map.of("id", "a"), "key").value()).isEqualTo(first.value());
    assertThat(bench.call(X, "ids", Map.of())).isEmpty();
    assertThat(list(bench, "", "", 10).names()).isEmpty();
    Result again = bench.await(X, "put", Map.of("id", "b"), "");
    assertThat(receiptIn(again)).as("the deletion took number 2").isEqualTo(new Receipt(3, 1, 1));
    assertThat(again.epoch()).isGreaterThan(first.epoch());
  }

  @Test
  void listing_pagesThroughOneTypeInOrder_andLeavesOutWhatWasOnlyRead() {
    for (String name : List.of("b😀", "a", "b\uffff", "b", "c", "b1")) {
      bench.home = bench.home.equals("a") ? "c" : "a";
      bench.call("shelf/" + name, "put", Map.of("id", "a"));
    }
    bench.call("shelf/b-only-read", "ids", Map.of());
    bench.call("reminders/b", "set", Map.of("name", "n", "at", 0, "failures", 0));

    assertThat(list(bench, "b", "", 2)).isEqualTo(new Page(List.of("b", "b1"), "b1"));
    assertThat(list(bench, "b", "b1", 2)).isEqualTo(new Page(List.of("b\uffff", "b😀"), null));
    assertThat(list(bench, "", "b😀", 9).names()).containsExactly("c");
    assertThat(list(bench, "a", "z", 9).names()).isEmpty();
  }

  @Test
  void shardIsOutOfReach_listingFailsRatherThanLeavingItOut() {
    bench.call(X, "put", Map.of("id", "a"));
    bench.cluster.stores.subList(0, 2).forEach(SimNode::kill);

    assertThat(startListing(bench, "", "", 10)).isCompletedExceptionally();
  }

  private static Page list(Workbench bench, String prefix, String after, int limit) {
    return startListing(bench, prefix, after, limit).join();
  }

  private static CompletableFuture<Page> startListing(
      Workbench bench, String prefix, String after, int limit) {
    var page =
        Listings.at(bench.cluster, bench.cluster.edges.getLast())
            .list("shelf", prefix, after, limit);
    while (!page.isDone()) {
      bench.world.runFor(100);
    }
    return page;
  }

  private static Receipt receiptIn(Result result) {
    assertThat(result.code()).isEqualTo(Code.OK);
    return JsonMapping.VALUES.readValue(result.value().toByteArray(), Receipt.class);
  }
}
