package io.tenure.schedules.check;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.group.Machine;
import io.tenure.schedules.jvm.Clock;
import io.tenure.schedules.trace.Violation;
import io.tenure.wire.Address;
import io.tenure.wire.Hashes;
import io.tenure.wire.MapOffered;
import io.tenure.wire.Outbox;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Wraps a real state machine: a shard, a directory partition or the coordinator. While it leads, it
 * proposes the workload's operations among the real machine's entries. It keeps their results, and
 * a digest of all entries, in the same table, so they travel with checkpoints and old disks.
 */
final class AuditedMachine implements Machine {
  /** No protobuf message begins with this byte, so no real entry does. */
  private static final byte OPERATION = 0;

  private static final int HEADER_BYTES = 1 + Integer.BYTES;
  private static final byte[] SUMMARY_ROW = {(byte) 0xfe};

  private final Observer observer;
  private final GroupHistory group;
  private final Parts parts;
  private final Machine real;
  private final Replica replica;
  private long digest;
  private long rowsHash;
  private int lastWrite = Register.EMPTY;
  private long firstLeaderNanos = Long.MAX_VALUE;
  private boolean leads;

  AuditedMachine(Observer observer, Factory factory, Parts parts) {
    this.observer = observer;
    this.parts = parts;
    this.replica = observer.machineStarts(parts.group(), parts.node());
    this.group = replica.group;
    load();
    this.real =
        factory.create(
            new Parts(
                parts.group(), parts.node(), parts.table(), parts.log(), parts.loop(), outbox()));
    proposeLater();
  }

  @Override
  public void apply(long index, ByteString entry) {
    digest = Hashes.mix(Hashes.mix(digest + index) + entry.hashCode());
    group.reached(parts.node(), index, digest);
    if (entry.isEmpty() || entry.byteAt(0) != OPERATION) {
      saveSummary();
      real.apply(index, entry);
    } else {
      apply(group.register.operation(entry.substring(1).asReadOnlyByteBuffer().getInt()), entry);
      saveSummary();
      parts.table().commit(index);
    }
  }

  @Override
  public void leaderChanged(String leader, long term) {
    leads = leader.equals(parts.node());
    if (!leader.isEmpty()) {
      firstLeaderNanos = Math.min(firstLeaderNanos, Clock.nowNanos());
    }
    real.leaderChanged(leader, term);
  }

  @Override
  public void receive(Address from, Message message) {
    real.receive(from, message);
  }

  @Override
  public void linkLost(String node) {
    real.linkLost(node);
  }

  private void apply(Operation operation, ByteString entry) {
    group.register.applied(operation, lastWrite, this, parts.node());
    if (operation.sentNanos > firstLeaderNanos) {
      group.caughtUp(replica);
    }
    replica.appliedSentNanos = operation.sentNanos;
    if (operation.isWrite) {
      lastWrite = operation.id;
      byte[] key = rowKey(Workload.rowOf(operation));
      byte[] value = entry.toByteArray();
      rowsHash += hashOf(value) - hashOf(parts.table().get(key));
      parts.table().put(key, value);
    }
  }

  private void proposeLater() {
    long meanNanos = observer.workload.rateOf(group).interval().toNanos();
    parts.loop().after(observer.workload.random.nextLong(2 * meanNanos), this::propose);
  }

  private void propose() {
    if (leads) {
      boolean isWrite = observer.workload.random.nextInt(4) > 0;
      byte[] entry =
          new byte[HEADER_BYTES + (isWrite ? observer.workload.rateOf(group).bytes() : 0)];
      observer.workload.random.nextBytes(entry);
      Operation operation = group.register.send(isWrite, this);
      operation.isLasting = observer.workload.rateOf(group).isLasting();
      ByteBuffer.wrap(entry).put(OPERATION).putInt(operation.id);
      parts.log().propose(UnsafeByteOperations.unsafeWrap(entry));
    }
    proposeLater();
  }

  private void load() {
    byte[] saved = parts.table().get(SUMMARY_ROW);
    if (saved != null) {
      ByteBuffer summary = ByteBuffer.wrap(saved);
      digest = summary.getLong();
      rowsHash = summary.getLong();
      lastWrite = summary.getInt();
    }
    group.loaded(parts.node(), parts.table().appliedIndex(), digest);
    long foundHash = 0;
    for (int row = 0; row < Workload.ROWS; row++) {
      foundHash += hashOf(parts.table().get(rowKey(row)));
    }
    if (foundHash != rowsHash) {
      group.violated(Violation.WRONG_STATE, parts.node() + " starts from a table with wrong rows");
    }
  }

  private void saveSummary() {
    ByteBuffer summary = ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES);
    parts
        .table()
        .put(SUMMARY_ROW, summary.putLong(digest).putLong(rowsHash).putInt(lastWrite).array());
  }

  /** A coordinator tells its own node of each map that it applies, and we listen in. */
  private Outbox outbox() {
    return (to, message) -> {
      if (message instanceof MapOffered offer && offer.hasMap()) {
        observer.map.committed(offer.getMap());
      }
      parts.outbox().send(to, message);
    };
  }

  private static byte[] rowKey(int row) {
    return ByteBuffer.allocate(1 + Integer.BYTES).put(SUMMARY_ROW).putInt(row).array();
  }

  private static long hashOf(byte[] value) {
    return value == null ? 0 : Hashes.mix(Arrays.hashCode(value));
  }
}
