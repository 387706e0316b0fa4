package io.tenure.host.outbox;

import io.tenure.runtime.Limits;
import io.tenure.wire.OutboxHead;

/**
 * How much one turn may add to its object's outbox. Amounts are fills: 1 is {@link
 * Limits#OUTBOX_ITEMS} or {@link Limits#OUTBOX_BYTES}, whichever is reached first.
 *
 * <p>An item leaves an outbox only through a turn, of its receiver or of a hook, and that turn may
 * need room itself. With a fixed limit, full outboxes could therefore wait for each other, or for
 * themselves, for ever. So a turn that finishes an item may exceed its limit if the outbox that it
 * relieves is at least as full as the one that it adds to. In any cycle, the fullest outbox can
 * then always move on.
 *
 * @param limit the turn may always fill the outbox up to this
 * @param relievedFill the fill of the outbox whose item the turn finishes
 */
public record OutboxAllowance(double limit, double relievedFill) {
  /** For a client's call or an alarm, which finishes no item. */
  public static final OutboxAllowance NEW_WORK = new OutboxAllowance(1, Double.NEGATIVE_INFINITY);

  /** For a hook, which finishes an item of the very outbox that it adds to. */
  static final OutboxAllowance HOOK = forMessageFrom(Double.POSITIVE_INFINITY);

  /** Only work that multiplies as it goes round a cycle gets this far. */
  private static final double CEILING = 4;

  static OutboxAllowance forMessageFrom(double senderFill) {
    return new OutboxAllowance(2, senderFill);
  }

  /** Whether the turn may add so much in all to the outbox that it found. */
  public boolean admits(OutboxHead found, int items, long bytes) {
    double after = fillOf(found.getItems() + items, found.getBytes() + bytes);
    return after <= (fillOf(found) <= relievedFill ? CEILING : limit);
  }

  static double fillOf(OutboxHead head) {
    return fillOf(head.getItems(), head.getBytes());
  }

  private static double fillOf(int items, long bytes) {
    return Math.max((double) items / Limits.OUTBOX_ITEMS, (double) bytes / Limits.OUTBOX_BYTES);
  }
}
