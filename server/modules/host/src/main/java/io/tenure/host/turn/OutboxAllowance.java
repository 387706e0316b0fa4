package io.tenure.host.turn;

import io.tenure.runtime.Limits;
import io.tenure.wire.Envelope;
import io.tenure.wire.ObjectOrigin;
import io.tenure.wire.OutboxHead;
import io.tenure.wire.OutboxItem;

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
 * <p>A ceiling stops work that multiplies as it goes round a cycle. It rises with each stage of a
 * pipeline, so the early stages cannot take the room that the later ones need in order to finish. A
 * hook that takes out as much as it adds is admitted even there. No ceiling is high enough for all
 * work that ends, so an outbox that has come to a standstill takes one more such turn, as if it
 * were empty. Work that never ends then grows by one turn for each standstill.
 *
 * @param limit the turn may always fill the outbox up to this
 * @param relievedFill the fill of the outbox whose item the turn finishes
 * @param stage that of the items which the turn adds
 * @param freedBytes the size of the item that the turn takes out of this outbox, or -1 if none
 */
public record OutboxAllowance(double limit, double relievedFill, int stage, long freedBytes) {
  /** For a client's call or an alarm, which finishes no item. */
  public static final OutboxAllowance NEW_WORK =
      new OutboxAllowance(1, Double.NEGATIVE_INFINITY, 0, -1);

  /** For an activation's first change of presence, which the turns that finish items wait for. */
  public static final OutboxAllowance FIRST_PRESENCE =
      new OutboxAllowance(2, Double.POSITIVE_INFINITY, 1, -1);

  public static final int LAST_STAGE = 8;

  private static final double FIRST_CEILING = 4;
  private static final double ROOM_FOR_EACH_STAGE = 0.5;
  private static final double LIMIT_FOR_RESENDS = 0.5;

  /** For a hook, which finishes an item of the very outbox that it adds to. */
  public static OutboxAllowance forHookOf(OutboxItem item) {
    return new OutboxAllowance(
        2, Double.POSITIVE_INFINITY, stageAfter(item.getStage()), OutboxRows.bytesOf(item));
  }

  public static OutboxAllowance forMessageIn(Envelope envelope) {
    return new OutboxAllowance(2, envelope.getOutboxFill(), stageAfter(envelope.getStage()), -1);
  }

  /**
   * For a call from another object. It has its caller's allowance, because the caller's item cannot
   * leave its outbox until the call has been admitted.
   */
  public static OutboxAllowance forCallFrom(ObjectOrigin origin) {
    int stage = Math.clamp(origin.getOutboxStage(), 0, LAST_STAGE);
    return stage == 0
        ? NEW_WORK
        : new OutboxAllowance(2, origin.getRelievedOutboxFill(), stage, -1);
  }

  /** Gives the allowance to a call that the turn makes. */
  public void passOn(ObjectOrigin.Builder origin) {
    if (stage > 0) {
      origin.setOutboxStage(stage).setRelievedOutboxFill(relievedFill);
    }
  }

  private static int stageAfter(int stage) {
    return Math.clamp(stage + 1L, 1, LAST_STAGE);
  }

  /** Whether the turn may add so much in all to the outbox that it found. */
  public boolean admits(OutboxHead found, boolean isAtStandstill, int items, long bytes) {
    if (items == 1 && bytes <= freedBytes) {
      return true;
    }
    double after = fillOf(found.getItems() + items, found.getBytes() + bytes);
    double ceiling = FIRST_CEILING + stage * ROOM_FOR_EACH_STAGE;
    if (fillOf(found) > relievedFill) {
      return after <= limit;
    }
    return (isAtStandstill ? fillOf(items, bytes) : after) <= ceiling;
  }

  /**
   * Whether an operator may resend so much. Half of the outbox is left to the object's own work.
   * But once its dead letters are full, the outbox may be full of items that wait for room among
   * them. One page of letters is then admitted in any case, or only a discard could help.
   */
  public static boolean admitsResent(
      OutboxHead found, boolean areLettersFull, int items, long bytes) {
    return areLettersFull
        || fillOf(found.getItems() + items, found.getBytes() + bytes) <= LIMIT_FOR_RESENDS;
  }

  public static double fillOf(OutboxHead head) {
    return fillOf(head.getItems(), head.getBytes());
  }

  private static double fillOf(int items, long bytes) {
    return Math.max((double) items / Limits.OUTBOX_ITEMS, (double) bytes / Limits.OUTBOX_BYTES);
  }
}
