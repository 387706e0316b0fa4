package io.tenure.host.calls;

import io.tenure.runtime.Outcome;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.wire.Rejection;
import io.tenure.wire.StoredAnswer;

/** The stored form of what a hook is told, and of what a read has brought. */
public final class StoredAnswers {
  private StoredAnswers() {}

  public static StoredAnswer of(CallAnswer answer) {
    StoredAnswer.Builder stored = StoredAnswer.newBuilder();
    switch (answer) {
      case CallAnswer.Returned(var json) -> stored.setValue(json);
      case CallAnswer.Rejected(Outcome.Rejected(var detail, var code, var data)) ->
          stored.setRejection(Rejection.newBuilder().setDetail(detail).setCode(code).setData(data));
      case CallAnswer.Failed(var code, var detail) ->
          stored.setFailure(Rejection.newBuilder().setDetail(detail).setCode(code));
    }
    return stored.build();
  }

  public static CallAnswer answerIn(StoredAnswer stored) {
    if (stored.hasRejection()) {
      Rejection it = stored.getRejection();
      return new CallAnswer.Rejected(
          new Outcome.Rejected(it.getDetail(), it.getCode(), it.getData()));
    }
    return stored.hasFailure()
        ? new CallAnswer.Failed(stored.getFailure().getCode(), stored.getFailure().getDetail())
        : new CallAnswer.Returned(stored.getValue());
  }
}
