package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.DurableObject;
import io.tenure.wire.Group;
import io.tenure.wire.ShareTables;
import io.tenure.wire.TransferOrder;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DeadLettersInTransferTest {
  private static final int SOURCE = 2;
  private static final int TARGET = 4;
  private static final int LETTERS = 12;

  public static final class Grumbler extends DurableObject {
    public void post() {
      object(Grumbler.class, name()).send("nothing", Map.of());
    }
  }

  private final Workbench bench =
      new Workbench(SimCluster.FIRST_SEED_WITH_TRANSFERS, Grumbler.class);
  private final SimCluster cluster = bench.cluster;

  @Test
  void bothShardsHaveTheirRows_noLetterIsCountedTwice() {
    bench.world.runFor(3000);
    for (int i = 0; i < LETTERS; i++) {
      bench.insist("grumbler/" + i, "post", Map.of());
    }
    bench.world.runFor(10_000);
    assertThat(lettersInAll()).isEqualTo(LETTERS);
    TransferOrder.Builder order =
        TransferOrder.newBuilder()
            .setId(1)
            .setToShard(TARGET)
            .setShares(ShareTables.bytes(ShareTables.all()));
    List<Group> news = List.of(Group.newBuilder().setId(SOURCE).setTransfer(order).build());
    cluster.network.nodes.values().forEach(node -> cluster.amendGroups(node, news));

    for (int step = 0; step < 2000; step++) {
      bench.world.runFor(10);
      assertThat(lettersInAll()).isLessThanOrEqualTo(LETTERS);
    }

    assertThat(cluster.sharesOf(SOURCE).transfers().getLastCommitted()).isOne();
    assertThat(lettersInAll()).isEqualTo(LETTERS);
  }

  /** As the leaders count them. */
  private long lettersInAll() {
    return cluster.leadingShards().stream()
        .mapToLong(shard -> shard.deadLetterCounter().get().getLetters())
        .sum();
  }
}
