package io.tenure.host.calls;

import io.tenure.wire.Call;
import io.tenure.wire.CommitDecision;
import io.tenure.wire.ListedStep;
import io.tenure.wire.Methods;
import io.tenure.wire.Reply;
import io.tenure.wire.Signal;
import io.tenure.wire.TransactionId;
import io.tenure.wire.TransactionState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Asks all the listed callees of a transaction at once to prepare, and gathers their votes. */
final class Ballot {
  private final List<Exchange> requests = new ArrayList<>();
  private final CommitDecision.Builder decision = CommitDecision.newBuilder();
  private final Consumer<CommitDecision> onAgreed;
  private final Consumer<Reply> onFailed;
  private int missingVotes;

  /**
   * One of the two consumers is called, once. The second gets the reply that was no vote in favour.
   */
  Ballot(
      CallingObject root,
      TransactionId id,
      List<ListedStep> steps,
      long timeoutNanos,
      Consumer<CommitDecision> onAgreed,
      Consumer<Reply> onFailed) {
    this.onAgreed = onAgreed;
    this.onFailed = onFailed;
    this.missingVotes = steps.size();
    decision.setAttempt(id.getAttempt());
    for (ListedStep step : steps) {
      Signal.Builder signal = Signal.newBuilder().setTransaction(id).setStep(step.getStep());
      // As in a quorum read, even a vote that saves nothing then relies on no clock.
      Call.Builder call =
          Exchange.signal(root, step.getObject(), Methods.PREPARE, signal).setQuorum(true);
      requests.add(
          new Exchange(root, call, timeoutNanos, Exchange::isOk, vote -> count(step, vote)));
    }
  }

  void start() {
    requests.forEach(Exchange::start);
  }

  void cancel() {
    requests.forEach(Exchange::cancel);
  }

  private void count(ListedStep step, Reply vote) {
    if (vote.getTransactionState() == TransactionState.TRANSACTION_PREPARED) {
      decision.addPrepared(step);
    } else if (vote.getTransactionState() != TransactionState.TRANSACTION_UNCHANGED) {
      cancel();
      onFailed.accept(vote);
      return;
    }
    if (--missingVotes == 0) {
      onAgreed.accept(decision.build());
    }
  }
}
