package io.tenure.node;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.group.Log;
import io.tenure.group.Machine;
import io.tenure.group.StampedMachine;
import io.tenure.kv.MemoryTable;
import io.tenure.loop.Loop;
import io.tenure.wire.Address;
import io.tenure.wire.Formats;

/** A shard or a partition in a {@link Rehearsal}. It has one replica, whose rows are in memory. */
final class RehearsalGroup implements Log {
  private final Loop loop;
  private Machine machine;
  private long index;

  private RehearsalGroup(Loop loop) {
    this.loop = loop;
  }

  static void start(int id, Wiring node, Loop loop, Machine.Factory machines) {
    var group = new RehearsalGroup(loop);
    String self = node.self.getId();
    node.start(
        Address.replica(self, id),
        loop,
        context -> {
          var parts = new Machine.Parts(id, self, new MemoryTable(), group, loop, context.outbox());
          group.machine = StampedMachine.around(machines, () -> Formats.NEWEST).create(parts);
          group.machine.leaderChanged(self, 1);
          return group.machine;
        });
  }

  @Override
  public void propose(ByteString entry) {
    // Raft, too, hands a machine each entry in one piece.
    ByteString whole = UnsafeByteOperations.unsafeWrap(entry.toByteArray());
    loop.execute(() -> machine.apply(++index, whole));
  }
}
