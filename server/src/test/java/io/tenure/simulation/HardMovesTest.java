package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Lane;
import io.tenure.edge.Result;
import io.tenure.quillroom.Board;
import io.tenure.store.shard.moves.CopyLimits;
import io.tenure.testkit.Keys;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Moves from region a to region c that meet a slow link, a busy object or the loss of a shard. */
class HardMovesTest {
  private static final int SHARD_IN_A = 2;

  /** Unlike a board, it emits no events, and can be read a row at a time. */
  public static final class Sheet extends DurableObject {
    private final DurableMap<String> shapes = map("shapes", String.class);

    public void put(String id, String shape) {
      shapes.put(id, shape);
    }

    @ReadOnly
    public String get(String id) {
      return shapes.get(id);
    }
  }

  private final Workbench bench = new Workbench(1, Till.class, Board.class, Sheet.class);
  private final Lane inA = bench.cluster.laneOf(bench.cluster.edges.getFirst());
  private final Lane inC = bench.cluster.laneOf(bench.cluster.edges.getLast());
  private final List<Code> moves = new ArrayList<>();
  private String till = "till/x";

  @BeforeEach
  void awaitTheShards() {
    bench.world.runFor(4000);
  }

  @Test
  void piecesTakeSecondsToCross_theObjectArrives() {
    fillBoard(3, 1_000_000);
    bench.cluster.network.bytesPerSecond = 300_000;

    move("board/x", 30_000);

    assertThat(moves).containsExactly(Code.OK);
  }

  @Test
  void smallObjectWritesFasterThanItIsCopied_itStopsOnlyBriefly() {
    fillBoard(1, 300_000);

    long longestStopMillis = moveWhileWriting();

    assertThat(moves).containsExactly(Code.OK);
    assertThat(longestStopMillis).isLessThan(4000);
  }

  @Test
  void storeHasLittleMemory_itKeepsFewerWritesOfAMovingObject() {
    for (SimNode store : bench.cluster.network.nodes.values()) {
      bench.cluster.shardsAt(store).stream()
          .filter(Objects::nonNull)
          .forEach(it -> it.limitingCopies(() -> new CopyLimits(1 << 20)));
    }
    fillBoard(1, 300_000);

    moveWhileWriting();

    assertThat(moves).containsExactly(Code.OVERLOADED);
  }

  @Test
  void largeObjectWritesFasterThanItIsCopied_itGoesOnServingWhereItIs() {
    fillBoard(5, 1_000_000);

    long longestStopMillis = moveWhileWriting();

    assertThat(moves).containsExactly(Code.OVERLOADED);
    assertThat(longestStopMillis).isLessThan(2000);
  }

  @Test
  void objectWritesMoreDuringItsCopyThanAShardKeeps_itArrivesWithEveryWrite() {
    int shapes = 700;
    String filling = "x".repeat(100_000);
    for (int i = 0; i < shapes; i++) {
      bench.call("sheet/x", "put", Map.of("id", "s" + i, "shape", filling));
    }
    Map<String, String> written = new HashMap<>();
    bench.cluster.network.bytesPerSecond = 10_000_000;

    inC.move("sheet/x", "c", result -> moves.add(result.code()));
    int writes = 0;
    for (; moves.isEmpty(); writes++) {
      String id = "s" + (37 * writes % shapes);
      written.put(id, writes + filling);
      String json = "{\"id\":\"%s\",\"shape\":\"%s\"}".formatted(id, written.get(id));
      var write =
          new Invocation("sheet/x", "put", ByteString.copyFromUtf8(json), false, "", "a", false);
      inA.call(new Client(), write, result -> assertThat(result.code()).isEqualTo(Code.OK));
      bench.world.runFor(20);
    }
    bench.world.runFor(5000);

    assertThat(moves).containsExactly(Code.OK);
    assertThat((long) writes * filling.length()).isGreaterThan(32 << 20);
    written.forEach(
        (id, shape) ->
            assertThat(bench.call("sheet/x", "get", Map.of("id", id)).asString().equals(shape))
                .as(id)
                .isTrue());
  }

  @Test
  void oldShardIsDown_anEdgeWithAnOldHintFindsTheObject() {
    add(inA, "");
    bench.world.runFor(2000);
    moveAndLoseTheOldShard();

    List<Result> results = add(inA, "");
    bench.world.runFor(10_000);

    assertThat(results).map(Result::code).containsExactly(Code.OK);
  }

  @Test
  void objectOnceHadAKeyFromTomorrow_onlyThatKeyNeedsTheOldShard() {
    String tomorrow = timedKey(Duration.ofDays(1));
    add(inC, tomorrow);
    bench.world.runFor(2000);
    moveAndLoseTheOldShard();

    List<Result> fresh = add(inC, timedKey(Duration.ZERO));
    bench.world.runFor(1000);
    List<Result> repeated = add(inC, tomorrow);
    bench.world.runFor(12_000);

    assertThat(fresh).map(Result::code).containsExactly(Code.OK);
    assertThat(repeated).map(Result::code).containsExactly(Code.UNAVAILABLE);
  }

  @Test
  void retryWaitsForTheOldShard_newCallsDoNotWaitLongBehindIt() {
    String old = timedKey(Duration.ZERO);
    add(inC, old);
    bench.world.runFor(2000);
    moveAndLoseTheOldShard();

    List<Result> retried = add(inC, old);
    bench.world.runFor(500);
    List<Result> fresh = add(inC, "");
    bench.world.runFor(3000);

    assertThat(retried).map(Result::code).containsExactly(Code.UNAVAILABLE);
    assertThat(fresh).map(it -> it.value().toStringUtf8()).containsExactly("2");
  }

  @Test
  void oldShardIsDown_anEdgeWithAnOldHintFindsAGeneratedName() {
    till = "till/" + bench.cluster.layout.generateName("a", bench.world.random);
    add(inA, "");
    bench.world.runFor(2000);
    moveAndLoseTheOldShard();

    List<Result> results = add(inA, "");
    bench.world.runFor(11_000);

    assertThat(results).map(Result::code).containsExactly(Code.OK);
  }

  @Test
  void oldShardIsDown_anEdgeWithNoHintFindsAGeneratedName() {
    till = "till/" + bench.cluster.layout.generateName("a", bench.world.random);
    add(inC, "");
    bench.world.runFor(2000);
    moveAndLoseTheOldShard();

    List<Result> results = add(inA, "");
    bench.world.runFor(11_000);

    assertThat(results).map(it -> it.value().toStringUtf8()).containsExactly("2");
  }

  @Test
  void oldShardIsDownAndTheDirectorysReplicaIsBehindAtFirst_anEdgeStillFindsAGeneratedName() {
    till = "till/" + bench.cluster.layout.generateName("a", bench.world.random);
    add(inC, "");
    bench.world.runFor(2000);
    moveAndLoseTheOldShard();
    bench.cluster.network.forger =
        (_, _, message) ->
            message instanceof Answer answer ? answer.toBuilder().clearHome().build() : message;

    List<Result> results = add(inA, "");
    bench.world.runFor(5000);
    bench.cluster.network.forger = (_, _, message) -> message;
    bench.world.runFor(6000);

    assertThat(results).map(it -> it.value().toStringUtf8()).containsExactly("2");
  }

  @Test
  void aPieceTakesTenSecondsToCross_theObjectArrives() {
    fillBoard(1, 1_000_000);
    bench.cluster.network.bytesPerSecond = 100_000;

    move("board/x", 61_000);

    assertThat(moves).containsExactly(Code.OK);
  }

  @Test
  void manyPiecesCrossASlowLink_theyAreNotAllSentTwice() {
    fillBoard(3, 1_000_000);
    bench.cluster.network.bytesPerSecond = 100_000;

    move("board/x", 90_000);

    assertThat(bench.cluster.regionOf("board/x")).isEqualTo("c");
  }

  private void fillBoard(int shapes, int bytes) {
    for (int i = 0; i < shapes; i++) {
      bench.call("board/x", "put", Map.of("id", "s" + i, "shape", "x".repeat(bytes)));
    }
  }

  /** The object commits more than the link carries. Returns its longest silence. */
  private long moveWhileWriting() {
    String object = "board/x";
    String arguments = "{\"id\":\"hot\",\"shape\":\"%s\"}".formatted("x".repeat(20_000));
    ByteString json = ByteString.copyFromUtf8(arguments);
    var write = new Invocation(object, "put", json, false, "", "a", false);
    inA.call(new Client(), write, _ -> {});
    bench.world.runFor(2000);
    bench.cluster.network.bytesPerSecond = 2_000_000;
    inC.move(object, "c", result -> moves.add(result.code()));
    long[] lastMillis = {bench.nowMillis()};
    long longestMillis = 0;
    while (moves.isEmpty()) {
      inA.call(
          new Client(),
          write,
          result -> lastMillis[0] = result.code() == Code.OK ? bench.nowMillis() : lastMillis[0]);
      bench.world.runFor(15);
      longestMillis = Math.max(longestMillis, bench.nowMillis() - lastMillis[0]);
    }
    return longestMillis;
  }

  private void moveAndLoseTheOldShard() {
    move(till, 5000);
    assertThat(moves).containsExactly(Code.OK);
    inC.call(
        new Client(),
        new Invocation(till, "total", ByteString.EMPTY, true, "", "", false),
        _ -> {});
    bench.world.runFor(2000);
    for (SimNode store : bench.cluster.stores) {
      store.mailboxes.remove(Address.replica(store.id(), SHARD_IN_A).mailbox());
    }
    bench.world.runFor(5000);
  }

  private void move(String object, int millis) {
    inC.move(object, "c", result -> moves.add(result.code()));
    bench.world.runFor(millis);
  }

  private String timedKey(Duration ahead) {
    return Keys.timed(Instant.ofEpochMilli(bench.nowMillis()).plus(ahead));
  }

  private List<Result> add(Lane lane, String key) {
    List<Result> results = new ArrayList<>();
    var add = new Invocation(till, "add", ByteString.EMPTY, false, key, "a", false);
    lane.call(new Client(), add, results::add);
    return results;
  }
}
