package io.tenure.schedules.check;

/**
 * One write or quorum read of a group's register, as its client knows it. Both go through the log,
 * as the server's own writes and quorum reads do.
 */
final class Operation {
  final int id;
  final boolean isWrite;
  final long sentNanos;

  /** The newest write that had been acknowledged when this was sent, or null. */
  final Operation mustFollow;

  /** The machine that proposed it, and that acknowledges it by applying it. */
  final AuditedMachine proposer;

  /** For a write that has been applied: the one before it, or null, and how many came before. */
  Operation previous;

  int position;

  /** See {@link Workload.Rate}. */
  boolean isLasting;

  Operation(
      int id, boolean isWrite, long sentNanos, Operation mustFollow, AuditedMachine proposer) {
    this.id = id;
    this.isWrite = isWrite;
    this.sentNanos = sentNanos;
    this.mustFollow = mustFollow;
    this.proposer = proposer;
  }

  /** Whether a register that was last set by this write has also been through the other. */
  static boolean includes(Operation last, Operation other) {
    Operation write = last;
    while (write != null && other != null && write.position > other.position) {
      write = write.previous;
    }
    return other == null || other.equals(write);
  }
}
