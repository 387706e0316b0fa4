package io.tenure.torture.check;

import static io.tenure.torture.history.Promise.AT_MOST_ONCE;
import static io.tenure.torture.history.Promise.CONTRACT;

import io.tenure.torture.history.Answer;
import io.tenure.torture.history.Entry.Call;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** What holds for the answers to one operation, whatever the type of its object. */
final class AnswerCheck {
  /** The errors that a well-formed call may get while the cluster is in trouble. */
  private static final Set<String> EXCUSES =
      Set.of(
          "overloaded",
          "unavailable",
          "timeout",
          Answer.KEY_EXPIRED,
          Answer.DISCONNECTED,
          Answer.GAVE_UP);

  private AnswerCheck() {}

  static void checkReuse(Call reuse, Verdict verdict) {
    Answer answer = reuse.answer();
    verdict.require(
        AT_MOST_ONCE,
        !answer.succeeded()
            && (Answer.KEY_REUSED.equals(answer.code()) || EXCUSES.contains(answer.code())),
        "a key that was taken was not refused to another call",
        reuse);
  }

  static void check(Operation operation, long keyWindowMicros, Verdict verdict) {
    boolean emptyPost = operation.request().args().path("text").asString("-").isEmpty();
    for (Call call : operation.attempts()) {
      Answer answer = call.answer();
      verdict.require(
          CONTRACT,
          answer.settled() ? answer.succeeded() != emptyPost : EXCUSES.contains(answer.code()),
          "the contract has no such answer to this call",
          call);
      if (Answer.KEY_EXPIRED.equals(answer.code())) {
        Call first = operation.attempts().getFirst();
        // A key is made just before it is first sent.
        verdict.require(
            AT_MOST_ONCE,
            call.answeredMicros() - first.atMicros() > keyWindowMicros * 0.95,
            "a key expired within its window",
            first,
            call);
      }
    }
    List<Call> settled =
        operation.attempts().stream().filter(call -> call.answer().settled()).toList();
    for (Call repeat : settled.stream().skip(1).toList()) {
      Answer first = settled.getFirst().answer();
      verdict.require(
          AT_MOST_ONCE,
          first.value().equals(repeat.answer().value())
              && Objects.equals(first.code(), repeat.answer().code()),
          "a repeat did not get the first result",
          settled.getFirst(),
          repeat);
    }
  }
}
