package io.tenure.group;

import com.google.protobuf.ByteString;
import io.tenure.kv.Table;
import io.tenure.loop.Loop;
import io.tenure.wire.Outbox;
import io.tenure.wire.Receiver;

/**
 * One replica's logic. Its methods and its loop's tasks run one at a time.
 *
 * <p>A machine lives as long as its table. When a checkpoint replaces the table, the machine and
 * its timers are dropped and a new one is made, so it reads what it needs in its constructor.
 */
public interface Machine extends Receiver {
  /**
   * Applies a committed entry, and commits the table at this index. What it writes may depend only
   * on the entry and the table. Indexes rise, with gaps, from above the table's applied index.
   */
  void apply(long index, ByteString entry);

  /**
   * Says who leads, as far as this replica knows; empty if nobody does. A replica hears its own
   * name only once it has applied every entry of earlier terms.
   */
  void leaderChanged(String leader, long term);

  /** All that a machine is given. */
  record Parts(int group, String node, Table table, Log log, Loop loop, Outbox outbox) {}

  @FunctionalInterface
  interface Factory {
    Machine create(Parts parts);
  }
}
