package io.tenure.schedules.check;

import io.tenure.group.Machine;
import io.tenure.raft.ReplicaContext;
import io.tenure.raft.core.Entry;
import io.tenure.raft.core.Outline;
import io.tenure.raft.core.Raft;
import io.tenure.raft.election.RestartGate;
import io.tenure.raft.election.Testimony;
import io.tenure.schedules.jvm.Clock;
import io.tenure.schedules.trace.RarePath;
import io.tenure.wire.CheckpointMessage;
import java.lang.reflect.Field;
import java.util.Optional;

/** What patched code calls to be watched. No hook blocks, or takes a lock. */
public final class ReplicaHooks {
  static Observer observer;

  private ReplicaHooks() {}

  public static Machine createMachine(Machine.Factory factory, Machine.Parts parts) {
    return new AuditedMachine(observer, factory, parts);
  }

  /** Its Raft has been made, and nothing has happened to that yet. */
  public static void opens(Object applier) {
    Object engine = read(applier, "engine");
    observer.opens((ReplicaContext) read(engine, "context"), (Raft) read(engine, "raft"));
  }

  public static void consultsGate(Object runningReplica) {
    var gate = (RestartGate) read(runningReplica, "gate");
    boolean isEmptied = ((Testimony) read(gate, "own")).memory() == Testimony.Memory.EMPTIED;
    replicaOfEnginePart(runningReplica)
        .ifPresent(replica -> replica.group.gateSays(replica, gate.floor(), isEmptied));
  }

  public static void closes(Raft raft) {
    observer.closes(raft);
  }

  public static void becomesLeader(Object roles) {
    replicaOfRoles(roles).ifPresent(replica -> replica.group.becomesLeader(replica));
  }

  public static void isHandedLeadership(Object roles) {
    replicaOfRoles(roles).ifPresent(replica -> replica.group.handOverNanos = Clock.nowNanos());
    observer.trace.count(RarePath.LEADERSHIP_HANDED_OVER);
  }

  private static Optional<Replica> replicaOfRoles(Object roles) {
    return observer.replicaOf((Outline) read(read(read(roles, "seat"), "log"), "outline"));
  }

  private static Optional<Replica> replicaOfEnginePart(Object part) {
    return observer.replicaOf(((Raft) read(read(part, "engine"), "raft")).log());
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

  public static void isOfferedCheckpoint(Object transfers) {
    replicaOfEnginePart(transfers).ifPresent(observer::isOfferedCheckpoint);
  }

  /** The entries that a replica finds on its disk come by before it is known, and do not count. */
  public static void appends(Outline log, Entry entry) {
    observer.replicaOf(log).ifPresent(replica -> replica.group.appended(replica, entry));
  }

  public static void stopsInOrder() {
    observer.trace.count(RarePath.NODE_STOPPED_IN_ORDER);
  }

  public static void dropsTail() {
    observer.trace.count(RarePath.LOG_TAIL_DROPPED);
  }

  /** The replica takes the entry to be committed, and is about to apply it. */
  public static void applies(Object applier, Entry entry) {
    replicaOfEnginePart(applier).ifPresent(replica -> replica.group.committed(replica, entry));
  }
}
