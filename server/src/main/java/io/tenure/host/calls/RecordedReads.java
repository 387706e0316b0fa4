package io.tenure.host.calls;

import io.tenure.runtime.Limits;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.runtime.outgoing.ObjectCall;
import io.tenure.wire.Hashes;
import io.tenure.wire.StoredAnswer;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * What a turn has read from other objects. A callee keeps no record of a read, and the result may
 * be an argument of the turn's next call, so a further attempt has to be given it from here. The
 * same goes for a failure, which the turn may have caught.
 */
final class RecordedReads {
  private static final int ENTRY_OVERHEAD_BYTES = 32;

  private final Map<Long, StoredAnswer> results = new LinkedHashMap<>(0);
  private long bytes;

  RecordedReads(Map<Long, StoredAnswer> earlier) {
    earlier.forEach(this::add);
  }

  static long idOf(ObjectCall call, String key) {
    return Hashes.of(String.join("\0", key, call.callee(), call.arguments().toStringUtf8()));
  }

  /** Null if the call has to be made. */
  CallAnswer find(long id) {
    StoredAnswer stored = results.get(id);
    return stored == null ? null : StoredAnswers.answerIn(stored);
  }

  /** A result that does not fit is left out, and a further attempt reads afresh. */
  void add(long id, StoredAnswer result) {
    long moreBytes = (long) result.getSerializedSize() + ENTRY_OVERHEAD_BYTES;
    if (bytes + moreBytes <= Limits.VALUE_BYTES && results.putIfAbsent(id, result) == null) {
      bytes += moreBytes;
    }
  }

  Map<Long, StoredAnswer> results() {
    return results;
  }
}
