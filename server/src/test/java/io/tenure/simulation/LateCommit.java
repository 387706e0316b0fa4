package io.tenure.simulation;

import com.google.protobuf.Message;
import io.tenure.legacy.ProtoOperation;
import io.tenure.wire.Address;
import io.tenure.wire.Batch;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Batches;
import io.tenure.wire.Outbox;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * An owner's commit is held up on its way to the shard until a successor has acknowledged a write
 * of its own. The successor then dies, so that the last read shows what the shard has kept.
 */
public final class LateCommit {
  private static final int PATIENCE_MILLIS = 30_000;

  private final Weather weather =
      new Weather(true, Duration.ofHours(1), Duration.ofHours(1), 1, 1, 1, false);
  private final World world;
  private final SimCluster cluster;
  private final Clients clients;
  private final String object;

  /** Null until the old owner has sent its last commit. */
  private Batch late;

  private boolean isJudged;

  private LateCommit(long seed) {
    world = new World(seed);
    cluster = new SimCluster(world, weather);
    clients = new Clients(world, cluster, weather);
    object = clients.objects.getFirst();
  }

  /** Throws an AssertionError whose message starts with the promise that was broken. */
  public static void run(long seed) {
    new LateCommit(seed).play();
  }

  private void play() {
    world.runFor(4000);
    SimNode oldOwner = ownerWhoAcknowledgesAWrite();
    cluster.network.loses = this::keepsBack;
    Attempt interrupted = clients.write(object, "", 0, false);
    send(interrupted);
    await("commit of the old owner", () -> late != null);
    oldOwner.kill();
    cluster.network.loses = _ -> false;
    await("answer to " + interrupted, () -> interrupted.result != null);

    SimNode successor = ownerWhoAcknowledgesAWrite();
    deliverLateBatch(oldOwner);
    successor.kill();

    Attempt read = insist(() -> clients.read(object));
    new Verdict(read.marksRead(), clients.attempts, List.of(), weather).check(false);
  }

  private boolean keepsBack(Message message) {
    if (message instanceof Batch batch
        && Batches.operationsOf(batch).stream().anyMatch(ProtoOperation::hasCommit)) {
      late = batch;
      return true;
    }
    return false;
  }

  /** The lead may have moved and the log may drop an entry, so copies go to every replica. */
  private void deliverLateBatch(SimNode oldOwner) {
    cluster.network.tap =
        message ->
            isJudged |=
                message instanceof BatchResult result
                    && result.getVerdict() == BatchResult.Verdict.TENANCY_ENDED
                    && result.getShard() == cluster.homeOf(object)
                    && result.getTenancy() == late.getTenancy()
                    && result.getNumber() == late.getNumber();
    Outbox outbox = cluster.network.outbox(Address.host(oldOwner.id()));
    for (int copies = 0; !isJudged; copies++) {
      if (copies == 10) {
        throw new AssertionError("progress: the shard has not judged the late batch");
      }
      cluster.stores.forEach(
          store -> outbox.send(Address.replica(store.id(), cluster.homeOf(object)), late));
      world.runFor(1000);
    }
  }

  private SimNode ownerWhoAcknowledgesAWrite() {
    Attempt write = insist(() -> clients.write(object, "", 0, false));
    return cluster.network.nodes.get(write.result.owner());
  }

  private Attempt insist(Supplier<Attempt> calls) {
    for (int tries = 0; tries < 3; tries++) {
      Attempt call = calls.get();
      send(call);
      await("answer to " + call, () -> call.result != null);
      if (call.succeeded()) {
        return call;
      }
    }
    throw new AssertionError("P5: not served: " + clients.attempts);
  }

  private void send(Attempt call) {
    clients.call(call, cluster.edges.getFirst());
  }

  private void await(String what, BooleanSupplier hasCome) {
    for (int millis = 0; !hasCome.getAsBoolean(); millis++) {
      if (millis == PATIENCE_MILLIS) {
        throw new AssertionError("progress: there is no " + what);
      }
      world.runFor(1);
    }
  }
}
