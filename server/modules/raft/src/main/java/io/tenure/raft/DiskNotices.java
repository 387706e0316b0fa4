package io.tenure.raft;

import com.google.protobuf.Message;
import io.tenure.wire.Address;
import io.tenure.wire.Leader;
import io.tenure.wire.Receiver;
import io.tenure.wire.WhoLeads;

/**
 * Stands before a replica's machine, and tells an edge that misses the leader if the disk takes no
 * writes. The machine cannot, since a replica with such a disk is mostly stopped.
 */
record DiskNotices(ReplicaContext context) implements Receiver {
  @Override
  public void receive(Address from, Message message) {
    // A host would take the notice for a refusal of its batches.
    if (message instanceof WhoLeads && !from.isHost() && context.cannotSave()) {
      Address self = Address.replica(context.shared().node(), context.group());
      Leader notice = Leader.newBuilder().setGroup(context.group()).setCannotSave(true).build();
      context.shared().outboxes().apply(self).send(from, notice);
    }
    context.runner().receive(from, message);
  }

  @Override
  public void linkLost(String node) {
    context.runner().linkLost(node);
  }
}
