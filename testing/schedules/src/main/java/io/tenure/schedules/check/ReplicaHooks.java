package io.tenure.schedules.check;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.storage.LogManager;
import io.tenure.group.Machine;
import io.tenure.raft.ReplicaContext;
import io.tenure.schedules.jvm.Clock;
import io.tenure.schedules.trace.RarePath;
import io.tenure.wire.CheckpointMessage;
import java.lang.reflect.Field;
import java.util.List;

/** What patched code calls to be watched. No hook blocks, or takes any of JRaft's locks. */
public final class ReplicaHooks {
  static Observer observer;

  private ReplicaHooks() {}

  public static Machine createMachine(Machine.Factory factory, Machine.Parts parts) {
    return new AuditedMachine(observer, factory, parts);
  }

  public static void opens(NodeImpl raft) {
    observer.opens(raft);
  }

  public static void closes(NodeImpl raft) {
    observer.closes(raft);
  }

  public static void becomesLeader(NodeImpl raft) {
    observer.replicaOf(raft).ifPresent(replica -> replica.group.becomesLeader(replica));
  }

  public static void isHandedLeadership(NodeImpl raft) {
    observer.replicaOf(raft).ifPresent(replica -> replica.group.handOverNanos = Clock.nowNanos());
    observer.trace.count(RarePath.LEADERSHIP_HANDED_OVER);
  }

  public static void beginsDownload(Object download, CheckpointMessage.Listing listing) {
    observer.beginsDownload(
        ((ReplicaContext) read(download, "context")).group(),
        (String) read(download, "peer"),
        listing.getFilesList().stream().mapToLong(CheckpointMessage.File::getSizeBytes).sum());
  }

  private static Object read(Object owner, String name) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(name, e);
    }
  }

  public static void isOfferedCheckpoint(NodeImpl raft) {
    observer.replicaOf(raft).ifPresent(observer::isOfferedCheckpoint);
  }

  public static void appends(LogManager log, List<LogEntry> entries) {
    observer.replicaOf(log).ifPresent(replica -> replica.group.appended(replica, entries));
  }

  public static void stopsInOrder() {
    observer.trace.count(RarePath.NODE_STOPPED_IN_ORDER);
  }

  public static void dropsTail() {
    observer.trace.count(RarePath.LOG_TAIL_DROPPED);
  }

  /** JRaft reads an entry here once it takes it to be committed, and is about to apply it. */
  public static LogEntry readCommitted(LogManager log, long index) {
    LogEntry entry = log.getEntry(index);
    if (entry != null) {
      observer.replicaOf(log).ifPresent(replica -> replica.group.committed(replica, entry));
    }
    return entry;
  }
}
