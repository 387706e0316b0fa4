package io.tenure.raft;

import io.tenure.group.Machine;
import io.tenure.raft.election.Incarnations;
import io.tenure.wire.Address;
import io.tenure.wire.RaftMessage;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The parts of one replica that outlast its failures and fresh starts.
 *
 * @param loop its part of the raft loop
 */
public record ReplicaContext(
    NodeResources shared,
    int group,
    ReplicaId self,
    Incarnations incarnations,
    Path folder,
    ReplicaLoop loop,
    Machine.Factory machines,
    MachineRunner runner,
    AtomicLong checkpoints,
    AtomicLong checkpointsInstalled) {

  public void send(String peer, RaftMessage.Builder message) {
    message.setIncarnations(incarnations.header());
    shared
        .outbox()
        .send(
            Address.raft(peer),
            message
                .setGroup(group)
                .setCannotSave(cannotSave())
                .setFromReplica(self.number())
                .build());
  }

  /** See {@link WriteCheck}. */
  boolean cannotSave() {
    return shared.writeCheck().cannotSave(loop.nanoTime());
  }
}
