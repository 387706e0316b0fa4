package io.tenure.store.shard.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.group.Records;
import io.tenure.kv.Table;
import io.tenure.store.shard.leases.OpenLease;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.Commit;
import io.tenure.wire.DeadLetterCount;
import io.tenure.wire.DeadLetterHead;
import io.tenure.wire.Entry;
import io.tenure.wire.Lease;
import io.tenure.wire.LeaseOrBuilder;
import io.tenure.wire.StateKeys;

/**
 * The names of a shard's objects that have dead letters, and how many letters they have in all. An
 * operator can thus find and count them while their objects are dormant or deleted.
 *
 * <p>Like the {@link AlarmIndex}, it follows from the objects' own rows, in the same log entries.
 * Each object's part is noted on its lease, and so comes along in a move or a restore.
 *
 * <p>It needs no check of the log's format. A host writes its first letter only once every replica
 * has this class.
 */
public final class DeadLetterIndex {
  private static final byte[] NO_VALUE = {0};

  private final Table table;
  private volatile DeadLetterCount count;

  public DeadLetterIndex(Table table) {
    this.table = table;
    this.count = Records.parse(DeadLetterCount.parser(), table.get(Rows.deadLetterCount()));
  }

  /** Any thread may ask. */
  public DeadLetterCount count() {
    return count;
  }

  /** Follows the writes of one commit, once they are in the object's state. */
  public void update(Commit commit, OpenLease lease) {
    if (!lease.hasLastingRows) {
      return;
    }
    for (Entry write : commit.systemWrites()) {
      if (write.getKey().equals(StateKeys.DEAD_LETTER_HEAD)) {
        DeadLetterHead head = Records.parse(DeadLetterHead.parser(), write.getValue());
        Lease.Builder next = lease.toMessage().toBuilder();
        remove(lease.object(), next);
        next.setDeadLetters(head.getLetters()).setAreDeadLettersFull(head.getIsFull());
        change(lease.object(), next, 1);
        lease.load(next.build());
      }
    }
  }

  /** Counts an imported object, whose lease replaces the one that the shard had for its name. */
  public void adopt(String object, Lease replaced, Lease lease) {
    // A restore may bring a lease twice. One that was still arriving in a move was not counted.
    if (replaced.getIncomingPieces() == 0) {
      remove(object, replaced);
    }
    change(object, lease, 1);
  }

  /** Stops counting the letters that this lease names. */
  public void remove(String object, LeaseOrBuilder lease) {
    change(object, lease, -1);
  }

  /** Adds the letters that the lease names, or takes them away if the sign is -1. */
  public static void add(DeadLetterCount.Builder sum, LeaseOrBuilder lease, long sign) {
    if (lease.getDeadLetters() > 0) {
      sum.setLetters(sum.getLetters() + sign * lease.getDeadLetters())
          .setObjects(sum.getObjects() + sign)
          .setFullObjects(sum.getFullObjects() + (lease.getAreDeadLettersFull() ? sign : 0));
    }
  }

  private void change(String object, LeaseOrBuilder lease, long sign) {
    if (lease.getDeadLetters() <= 0) {
      return;
    }
    DeadLetterCount.Builder changed = count.toBuilder();
    add(changed, lease, sign);
    count = changed.build();
    table.put(Rows.deadLetterCount(), count.toByteArray());
    table.putIn(Rows.deadLetters(), object.getBytes(UTF_8), sign > 0 ? NO_VALUE : null);
  }
}
