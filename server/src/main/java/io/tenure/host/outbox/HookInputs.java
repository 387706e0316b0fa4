package io.tenure.host.outbox;

import io.tenure.runtime.Outcome;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.wire.HookInput;
import io.tenure.wire.OutboxItem;
import io.tenure.wire.Rejection;

/** The stored form of what a hook is told. */
final class HookInputs {
  private HookInputs() {}

  static HookInput of(OutboxItem item, CallAnswer answer) {
    HookInput.Builder input = HookInput.newBuilder().setItemNumber(item.getId().getNumber());
    switch (answer) {
      case CallAnswer.Returned(var json) -> input.setValue(json);
      case CallAnswer.Rejected(Outcome.Rejected(var detail, var code, var data)) ->
          input.setRejection(Rejection.newBuilder().setDetail(detail).setCode(code).setData(data));
      case CallAnswer.Failed(var code, var detail) ->
          input.setFailure(Rejection.newBuilder().setDetail(detail).setCode(code));
    }
    return input.build();
  }

  static CallAnswer answerIn(HookInput input) {
    if (input.hasRejection()) {
      Rejection it = input.getRejection();
      return new CallAnswer.Rejected(
          new Outcome.Rejected(it.getDetail(), it.getCode(), it.getData()));
    }
    return input.hasFailure()
        ? new CallAnswer.Failed(input.getFailure().getCode(), input.getFailure().getDetail())
        : new CallAnswer.Returned(input.getValue());
  }
}
