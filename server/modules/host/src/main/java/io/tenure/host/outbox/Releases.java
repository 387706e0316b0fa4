package io.tenure.host.outbox;

import io.tenure.host.calls.AnswerRelease;
import io.tenure.host.calls.SpentAnswers;
import io.tenure.host.turn.OutboxRows;
import io.tenure.host.turn.TenancyView;
import io.tenure.host.turn.Turn;
import io.tenure.host.turn.TurnPlan;
import io.tenure.wire.OutboxItem;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** Delivers the items of one outbox that tell of {@link SpentAnswers}, in any order. */
final class Releases {
  /** So many are sent at a time, however many wait for a callee that is down. */
  private static final int MOST_UNDER_WAY = 64;

  private final OutboxDispatcher outbox;
  private final TenancyView tenancy;
  private final ArrayDeque<OutboxItem> waiting = new ArrayDeque<>(0);
  private final List<OutboxItem> delivered = new ArrayList<>(0);
  private int underWay;
  private boolean isRemoving;

  Releases(OutboxDispatcher outbox, TenancyView tenancy) {
    this.outbox = outbox;
    this.tenancy = tenancy;
  }

  /** The item's row must be durable. */
  void add(OutboxItem item) {
    waiting.add(item);
    sendSome();
  }

  private void sendSome() {
    while (underWay < MOST_UNDER_WAY && !waiting.isEmpty() && !outbox.isClosed()) {
      OutboxItem item = waiting.remove();
      underWay++;
      new AnswerRelease(
              tenancy, outbox.object(), item.getSpentCallsList(), isDone -> ended(item, isDone))
          .send();
    }
  }

  private void ended(OutboxItem item, boolean isDone) {
    underWay--;
    (isDone ? delivered : waiting).add(item);
    sendSome();
  }

  /** Takes all that have been delivered since the last tick out of the outbox, in one turn. */
  void tick() {
    if (!isRemoving && !delivered.isEmpty()) {
      isRemoving = true;
      var plan = new Removal();
      outbox.enqueue("outbox()", plan, _ -> plan.ended());
    }
  }

  private final class Removal implements TurnPlan {
    private int removed;

    @Override
    public Reply.Builder prepare(Turn turn) {
      new OutboxRows(turn).remove(delivered);
      removed = delivered.size();
      return Reply.newBuilder().setStatus(Status.OK);
    }

    /** Either it was turned away, or what it did is durable. */
    void ended() {
      isRemoving = false;
      List<OutboxItem> gone = delivered.subList(0, removed);
      gone.forEach(outbox::forget);
      gone.clear();
    }
  }
}
