package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.runtime.Application;
import io.tenure.wire.Group;
import io.tenure.wire.ShareTables;
import io.tenure.wire.TransferOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Counts the round trips that a transfer costs the callers of one of its objects. */
class TransferWaitsTest {
  private static final String OBJECT = "till/x";

  /** A commit in region a, with some allowance for the hops within that region. */
  private static final long COMMIT_MILLIS = 40;

  private static final Duration HOUR = Duration.ofHours(1);

  private final World world = new World(SimCluster.FIRST_SEED_WITH_TRANSFERS);
  private final SimCluster cluster =
      new SimCluster(world, new Weather(true, HOUR, HOUR, 1, 0, 0, false));
  private final List<Long> waitsMillis = new ArrayList<>();
  private int source;
  private int target;

  @BeforeEach
  void putEveryShardToUse() {
    cluster.network.hasHiccups = false;
    cluster.fixedTurnNanos = 1000;
    cluster.otherTypes = Application.of(Till.class)::type;
    world.runFor(3000);
    for (SimGroup group : cluster.groups) {
      group.dropsWork = false;
      while (!group.leader().equals(cluster.stores.getFirst())) {
        group.elect();
      }
    }
    world.runFor(2000);
    add(OBJECT);
    callOtherObjects();
    source = cluster.layout.shardForNew(OBJECT, "a");
    target = Shuffler.SHARDS.stream().filter(it -> it != source).findFirst().orElseThrow();
  }

  @Test
  void objectIsFirstCalledAfterItsShareHasLeft_theForwardCostsNoCommit() {
    orderTransfer();
    world.runFor(3000);
    waitsMillis.clear();

    add(OBJECT);

    assertThat(longestWaitMillis()).isLessThan(COMMIT_MILLIS + 20);
  }

  @Test
  void objectIsFirstReadAfterItsShareHasLeft_itIsRunningAlready() {
    orderTransfer();
    world.runFor(3000);
    waitsMillis.clear();

    call(new Invocation(OBJECT, "total", ByteString.EMPTY, true, "", "a", false));

    assertThat(longestWaitMillis()).isLessThan(COMMIT_MILLIS / 2);
  }

  @Test
  void objectIsCalledAllTheWhile_noCallWaitsForMoreThanSixCommits() {
    waitsMillis.clear();

    orderTransfer();
    for (int i = 0; i < 300; i++) {
      add(OBJECT);
      world.runFor(10);
    }

    assertThat(longestWaitMillis()).isLessThan(6 * COMMIT_MILLIS);
  }

  @Test
  void anUnwrittenNameIsBeingRead_itsShareStaysUntilTheReadHasEnded() {
    String unwritten =
        Stream.generate(() -> "till/" + cluster.generateName())
            .filter(it -> cluster.layout.generatedHome(it) == source)
            .findFirst()
            .orElseThrow();
    cluster.fixedTurnNanos = Duration.ofMillis(3500).toNanos();
    call(new Invocation(unwritten, "total", ByteString.EMPTY, true, "", "a", false));
    world.runFor(400);
    cluster.fixedTurnNanos = 1000;

    orderTransfer();
    world.runFor(2800);

    assertThat(cluster.sharesOf(source).transfers().getLastBegun()).isOne();
    assertThat(cluster.sharesOf(source).transfers().getLastCommitted()).isZero();
  }

  /** The wanted outcome is a transfer that commits. Instead all that it has copied is dropped. */
  @Test
  void aTurnTakesThreeSeconds_theTransferGoesOnAfterIt_expectedToFail() {
    cluster.fixedTurnNanos = Duration.ofSeconds(3).toNanos();
    add(OBJECT);
    world.runFor(10);
    cluster.fixedTurnNanos = 1000;

    orderTransfer();
    world.runFor(20_000);

    assertThat(cluster.sharesOf(source).transfers().getLastBegun()).isOne();
    assertThat(cluster.sharesOf(source).transfers().getLastCommitted()).isZero();
  }

  private long longestWaitMillis() {
    world.runFor(3000);
    assertThat(cluster.sharesOf(source).transfers().getLastCommitted()).isEqualTo(1);
    return Collections.max(waitsMillis);
  }

  private void callOtherObjects() {
    for (int i = 0; i < 60; i++) {
      add("till/" + i);
    }
    world.runFor(2000);
  }

  private void orderTransfer() {
    TransferOrder.Builder order =
        TransferOrder.newBuilder()
            .setId(1)
            .setToShard(target)
            .setShares(ShareTables.bytes(ShareTables.all()));
    List<Group> news = List.of(Group.newBuilder().setId(source).setTransfer(order).build());
    cluster.network.nodes.values().forEach(node -> cluster.amendGroups(node, news));
  }

  private void add(String object) {
    call(new Invocation(object, "add", ByteString.EMPTY, false, "", "a", false));
  }

  private void call(Invocation invocation) {
    long startMillis = SimNode.trueWallMillis(world);
    cluster
        .laneOf(cluster.edges.getFirst())
        .call(
            new Client(),
            invocation,
            result -> {
              assertThat(result.code()).isEqualTo(Code.OK);
              waitsMillis.add(SimNode.trueWallMillis(world) - startMillis);
            });
  }
}
