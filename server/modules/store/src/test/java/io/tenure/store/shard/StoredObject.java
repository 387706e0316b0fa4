package io.tenure.store.shard;

import io.tenure.kv.MemoryTable;
import io.tenure.legacy.OldCommits;
import io.tenure.legacy.ProtoCommit;
import io.tenure.store.shard.state.Contents;
import io.tenure.store.shard.state.StateRows;
import io.tenure.wire.Commit;
import io.tenure.wire.Lease;
import io.tenure.wire.Load;
import io.tenure.wire.Page;

/** One object's state in real storage, for tests of the host's cache of it. */
public final class StoredObject {
  private static final String OBJECT = "test/object";

  private final MemoryTable table = new MemoryTable();
  private final Contents contents = new Contents(table, Contents.EVENTS_KEPT);
  private final Lease.Builder lease = Lease.newBuilder();

  public void write(Commit commit) {
    LeaseEdits.edit(OBJECT, lease, open -> contents.write(commit, open));
    table.commit(table.appliedIndex() + 1);
  }

  public void write(ProtoCommit commit) {
    write(OldCommits.upgraded(commit));
  }

  public Page load(Load load) {
    return contents.load(OBJECT, lease.build(), load);
  }

  public Page inLease() {
    return StateRows.inLease(lease.build());
  }

  public int rows() {
    return table.size();
  }
}
