package io.tenure.host.calls;

import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.wire.LoggedCall;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The answers of which no callee keeps a record: those to reads, and failures such as a timeout. A
 * turn may choose its next call by one of them, so a further attempt has to be given it from here.
 */
final class RecordedAnswers {
  private final Map<Long, LoggedCall> byId = new LinkedHashMap<>(0);
  private final int limitBytes;
  private long bytes;

  RecordedAnswers(List<LoggedCall> earlier, int limitBytes) {
    this.limitBytes = limitBytes;
    earlier.forEach(this::put);
  }

  /** Null if the call has to be made. */
  CallAnswer find(CallId call) {
    LoggedCall found = byId.get(call.id());
    return found == null || found.getFingerprint() != call.fingerprint()
        ? null
        : StoredAnswers.answerIn(found.getAnswer());
  }

  /** An answer that does not fit is left out, and a further attempt asks afresh. */
  void put(CallId call, CallAnswer answer) {
    put(call.logged().setAnswer(StoredAnswers.of(answer)).build());
  }

  private void put(LoggedCall call) {
    remove(call.getId());
    if (bytes + call.getSerializedSize() <= limitBytes) {
      byId.put(call.getId(), call);
      bytes += call.getSerializedSize();
    }
  }

  void remove(long id) {
    LoggedCall removed = byId.remove(id);
    bytes -= removed == null ? 0 : removed.getSerializedSize();
  }

  List<LoggedCall> toList() {
    return List.copyOf(byId.values());
  }
}
