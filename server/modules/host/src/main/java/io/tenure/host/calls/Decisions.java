package io.tenure.host.calls;

import io.tenure.host.turn.Turn;
import io.tenure.wire.Call;
import io.tenure.wire.CommitDecision;
import io.tenure.wire.ListedStep;
import io.tenure.wire.MessageId;
import io.tenure.wire.Methods;
import io.tenure.wire.Reply;
import io.tenure.wire.Signal;
import io.tenure.wire.Status;
import io.tenure.wire.TransactionId;
import io.tenure.wire.TransactionState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What an object knows of the transactions whose root it is. At most one is open. A committed one
 * has a row until all its callees have confirmed it, and no timer deletes that. Any other is
 * aborted.
 */
public final class Decisions {
  private static final long RETRY_NANOS = Duration.ofMillis(500).toNanos();

  private final CallingObject root;

  /** For each committed attempt, the callees that have yet to confirm it. */
  private final Map<MessageId, Set<String>> unconfirmed = new HashMap<>(2);

  /** The attempts whose rows are no longer needed. */
  private final List<MessageId> confirmed = new ArrayList<>(1);

  /** Null between transactions. */
  private MessageId open;

  public Decisions(CallingObject root) {
    this.root = root;
  }

  public boolean awaitsConfirmations() {
    return !unconfirmed.isEmpty();
  }

  TransactionId begin() {
    open = root.nextId();
    return idOf(open);
  }

  /** The open transaction is aborted from now on, unless it has been announced. */
  void end() {
    open = null;
  }

  /**
   * The answer to a callee. It has to pass the output gate, since the decision or this owner's
   * claim may not be durable yet. An owner that has been replaced knows nothing of later epochs.
   */
  public TransactionState stateOf(MessageId attempt) {
    if (unconfirmed.containsKey(attempt)) {
      return TransactionState.TRANSACTION_COMMITTED;
    }
    return attempt.equals(open) || attempt.getEpoch() > root.epoch()
        ? TransactionState.TRANSACTION_OPEN
        : TransactionState.TRANSACTION_ABORTED;
  }

  /** The decision's row has been committed. The callees are told once it is durable. */
  void announce(CommitDecision decision) {
    MessageId attempt = decision.getAttempt();
    Set<String> callees = new HashSet<>();
    unconfirmed.put(attempt, callees);
    for (ListedStep step : decision.getPreparedList()) {
      callees.add(step.getObject());
      Signal.Builder verdict =
          Signal.newBuilder()
              .setTransaction(idOf(attempt))
              .setStep(step.getStep())
              .setIsCommitted(true);
      Call.Builder call = Exchange.signal(root, step.getObject(), Methods.VERDICT, verdict);
      new Exchange(
              root,
              call,
              Exchange.NO_TIMEOUT,
              Exchange::isOk,
              _ -> {
                if (callees.remove(step.getObject()) && callees.isEmpty()) {
                  forget(attempt);
                }
              })
          .start();
    }
  }

  private void forget(MessageId attempt) {
    unconfirmed.remove(attempt);
    confirmed.add(attempt);
    if (confirmed.size() == 1) {
      queueDeletion();
    }
  }

  /** It takes its turn, because this object may itself be a prepared callee by now. */
  private void queueDeletion() {
    if (root.isClosed()) {
      return;
    }
    Call call = Call.newBuilder().setObject(root.object()).setMethod("decisions()").build();
    root.enqueue(
        call,
        this::deleteRows,
        reply -> {
          if (reply.getEpoch() == 0) {
            root.tenancy().context().loop().after(RETRY_NANOS, this::queueDeletion);
          }
        });
  }

  private Reply.Builder deleteRows(Turn turn) {
    confirmed.forEach(attempt -> TransactionRows.deleteDecision(turn, attempt));
    confirmed.clear();
    return Reply.newBuilder().setStatus(Status.OK);
  }

  private TransactionId idOf(MessageId attempt) {
    return TransactionId.newBuilder().setRoot(root.object()).setAttempt(attempt).build();
  }
}
