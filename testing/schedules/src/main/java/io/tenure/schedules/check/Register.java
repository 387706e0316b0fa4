package io.tenure.schedules.check;

import io.tenure.schedules.jvm.Clock;
import io.tenure.schedules.trace.Trace;
import io.tenure.schedules.trace.Violation;
import java.util.ArrayList;
import java.util.List;

/**
 * A group as its clients see it: one register, which holds the id of the last write. Whatever is
 * acknowledged must have seen every write that was acknowledged before it was sent.
 */
final class Register {
  /** The id of the last write, in a register that was never written. */
  static final int EMPTY = -1;

  private final String group;
  private final Trace trace;
  private final List<Operation> operations = new ArrayList<>();
  private Operation newestAcknowledged;
  private long acknowledgedNanos;
  private long acknowledgedSentNanos;

  Register(String group, Trace trace) {
    this.group = group;
    this.trace = trace;
  }

  Operation send(boolean isWrite, AuditedMachine proposer) {
    operations.add(
        new Operation(operations.size(), isWrite, Clock.nowNanos(), newestAcknowledged, proposer));
    return operations.getLast();
  }

  Operation operation(int id) {
    return id == EMPTY ? null : operations.get(id);
  }

  /** When something was last acknowledged. */
  long acknowledgedNanos() {
    return acknowledgedNanos;
  }

  /** Whether something that was sent after this moment has been acknowledged. */
  boolean hasServedSince(long nanos) {
    return acknowledgedSentNanos > nanos;
  }

  /** A replica applies the operation to a register that holds this write. */
  void applied(Operation operation, int lastWrite, AuditedMachine machine, String node) {
    Operation last = operation(lastWrite);
    if (operation.isWrite && operation.position == 0) {
      operation.previous = last;
      operation.position = positionOf(last) + 1;
    }
    if (machine.equals(operation.proposer)) {
      acknowledge(operation, last, node);
    }
  }

  private void acknowledge(Operation operation, Operation last, String node) {
    acknowledgedNanos = Clock.nowNanos();
    acknowledgedSentNanos = Math.max(acknowledgedSentNanos, operation.sentNanos);
    if (!Operation.includes(last, operation.mustFollow)) {
      trace.violation(
          operation.isWrite ? Violation.LOST_WRITE : Violation.STALE_READ,
          group,
          "%s answers from a history of %d writes, which lacks acknowledged write number %d"
              .formatted(node, positionOf(last), positionOf(operation.mustFollow)));
    } else if (operation.isWrite && operation.position > positionOf(newestAcknowledged)) {
      newestAcknowledged = operation;
    }
  }

  private static int positionOf(Operation write) {
    return write == null ? 0 : write.position;
  }
}
