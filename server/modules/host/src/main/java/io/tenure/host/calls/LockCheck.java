package io.tenure.host.calls;

import io.tenure.wire.Call;
import io.tenure.wire.ListedStep;
import io.tenure.wire.Methods;
import io.tenure.wire.Reply;
import io.tenure.wire.Signal;
import io.tenure.wire.TransactionState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Asks objects whether a transaction still holds them. It changes nothing there.
 *
 * <p>A lock can be lost without a word, so a turn may have seen one object before another turn's
 * commit, and the next one after it. A {@link Ballot} finds that out for a turn that returns. All
 * else that leaves a turn, which is a throw or an independent call, waits for this check. If it
 * passes, all the objects were as the turn saw them at the moment when it began.
 */
final class LockCheck {
  private final List<Exchange> questions = new ArrayList<>();
  private final Consumer<Boolean> then;
  private int missingAnswers;

  /**
   * Prepares the questions.
   *
   * @param held steps, and the calls for which turns are waiting
   * @param question names the transaction
   * @param then hears once whether all are still held
   */
  LockCheck(
      CallingObject asker,
      List<ListedStep> held,
      Signal question,
      long timeoutNanos,
      Consumer<Boolean> then) {
    this.then = then;
    this.missingAnswers = held.size();
    for (ListedStep step : held) {
      Signal.Builder signal = question.toBuilder().setStep(step.getStep());
      // As with a vote, the answer then relies on no clock.
      Call.Builder call =
          Exchange.signal(asker, step.getObject(), Methods.CHECK, signal).setQuorum(true);
      questions.add(new Exchange(asker, call, timeoutNanos, Exchange::isOk, this::count));
    }
  }

  void start() {
    questions.forEach(Exchange::start);
  }

  void cancel() {
    questions.forEach(Exchange::cancel);
  }

  private void count(Reply answer) {
    boolean isHeld = answer.getTransactionState() == TransactionState.TRANSACTION_OPEN;
    if (!isHeld || --missingAnswers == 0) {
      cancel();
      then.accept(isHeld);
    }
  }
}
