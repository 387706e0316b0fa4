package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.legacy.ProtoBatch;
import io.tenure.legacy.ProtoOperation;
import io.tenure.wire.Batch;
import io.tenure.wire.Batches;
import io.tenure.wire.Call;
import io.tenure.wire.OutboxHead;
import io.tenure.wire.StateKeys;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A host's key can store any numbers in an outbox's head. They must not end the next owner. */
class ForgedOutboxHeadTest {
  public static final class Sender extends DurableObject {
    public void post() {
      object("till", "x").send("add", Map.of());
    }

    @ReadOnly
    public boolean isAlive() {
      return true;
    }
  }

  private final Workbench bench = new Workbench(1, Sender.class, Till.class);
  private int forgeries;

  @ParameterizedTest
  @CsvSource({
    "1, -1, 1, 0",
    "1, 9223372036854775807, 1, 0",
    "-1, -1, 1, 0",
    "1, 2, 1, 5",
    "1, 2, -1, 0",
    "1, 2, 1, -1",
    "1, 2, 9223372036854775807, 0"
  })
  void headIsForgedAndItsHostDies_theNextOwnerGoesOnServing(
      int items, long bytes, long lastNumber, long emptyAtNumber) {
    OutboxHead head =
        OutboxHead.newBuilder()
            .setWakeMillis(bench.nowMillis() + 1000)
            .setItems(items)
            .setBytes(bytes)
            .setLastNumber(lastNumber)
            .setEmptyAtNumber(emptyAtNumber)
            .build();
    bench.cluster.network.loses = it -> it instanceof Call call && call.hasOrigin();
    bench.cluster.network.forger =
        (_, _, message) -> message instanceof Batch batch ? withHead(batch, head) : message;
    String owner = bench.await("sender/x", "post", Map.of(), "").owner();
    bench.cluster.network.nodes.get(owner).kill();
    bench.cluster.network.loses = _ -> false;
    bench.cluster.network.forger = (_, _, message) -> message;

    bench.world.runFor(15_000);

    assertThat(forgeries).isPositive();
    assertThat(bench.call("sender/x", "isAlive", Map.of()).asBoolean()).isTrue();
  }

  private Batch withHead(Batch batch, OutboxHead head) {
    ProtoBatch.Builder forged = Batches.open(batch);
    forged.getOperationsBuilderList().stream()
        .filter(ProtoOperation.Builder::hasCommit)
        .flatMap(operation -> operation.getCommitBuilder().getWritesBuilderList().stream())
        .filter(write -> write.getKey().equals(StateKeys.OUTBOX_HEAD))
        .forEach(
            write -> {
              forgeries++;
              write.setValue(head.toByteString());
            });
    return Batches.flat(forged.build());
  }
}
