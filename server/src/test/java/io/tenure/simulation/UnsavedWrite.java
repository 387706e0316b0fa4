package io.tenure.simulation;

import io.tenure.admin.Envoy;
import io.tenure.admin.StateSelection;
import io.tenure.edge.Result;
import io.tenure.legacy.ProtoOperation;
import io.tenure.wire.Address;
import io.tenure.wire.Batch;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Batches;
import io.tenure.wire.Call;
import io.tenure.wire.Methods;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A counter whose reads have lately met writes, and whose host can be kept from hearing its shard.
 */
public final class UnsavedWrite {
  final Workbench bench;

  /** The total that has been acknowledged so far. */
  final long saved = 2;

  private final SimNetwork network;
  private final String object;

  UnsavedWrite(Class<?> type, String object) {
    this.object = object;
    // With this seed, hosts keep an idle object for a minute.
    bench = new Workbench(1, type);
    network = bench.cluster.network;
    network.hasHiccups = false;
    bench.world.runFor(4000);
    bench.call(object, "add", Map.of());
    add();
    for (int i = 0; i < 8; i++) {
      var _ = send(object, "total", Map.of());
    }
    bench.world.runFor(300);
    mend();
  }

  /** The number chooses the scenario. A failure's message starts with the broken promise. */
  public static void run(long number) {
    var scene = new UnsavedWrite(Till.class, "till/x");
    if (number % 2 == 0) {
      scene.acknowledgeATransaction();
    } else {
      scene.showTheStoredState();
    }
    CompletableFuture<String> read = scene.read();
    scene.mend();
    if (!read.resultNow().equals(Long.toString(scene.saved + 1))) {
      throw new AssertionError("P2: a later read got " + read.resultNow());
    }
  }

  private void acknowledgeATransaction() {
    network.tap =
        message -> {
          if (message instanceof Call call && call.getMethod().equals(Methods.VERDICT)) {
            network.loses = BatchResult.class::isInstance;
          }
        };
    await(send("till/root", "forward", Map.of("to", "x")));
    bench.world.runFor(50);
  }

  private void showTheStoredState() {
    add();
    bench.world.runFor(100);
    SimNode edge = bench.cluster.edges.getFirst();
    Address address = Address.member(edge.id());
    var envoy = new Envoy(bench.cluster.context(edge, address), Optional::empty);
    edge.mailboxes.put(address.mailbox(), envoy);
    await(envoy.state(object, StateSelection.ALL, 100));
  }

  /** Returns once the write's commit is on its way. Its host will not hear that it was applied. */
  void add() {
    var committed = new CompletableFuture<Boolean>();
    network.tap =
        message -> {
          if (message instanceof Batch batch
              && Batches.operationsOf(batch).stream().anyMatch(ProtoOperation::hasCommit)) {
            network.loses = BatchResult.class::isInstance;
            committed.complete(true);
          }
        };
    var _ = send(object, "add", Map.of());
    await(committed);
  }

  /** Returns once an answer that waits for nothing would have come. */
  CompletableFuture<String> read() {
    CompletableFuture<String> answer = send(object, "total", Map.of());
    bench.world.runFor(200);
    return answer;
  }

  void mend() {
    network.tap = _ -> {};
    network.loses = _ -> false;
    bench.world.runFor(2000);
  }

  private CompletableFuture<String> send(String to, String method, Map<String, ?> arguments) {
    var answer = new CompletableFuture<Result>();
    bench.send(to, method, arguments, "", answer::complete);
    return answer.thenApply(result -> result.value().toStringUtf8());
  }

  private void await(CompletableFuture<?> future) {
    for (int i = 0; i < 10_000 && !future.isDone(); i++) {
      bench.world.runFor(1);
    }
    var _ = future.resultNow();
  }
}
