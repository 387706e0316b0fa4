package io.tenure.host.calls;

import com.google.protobuf.ByteString;
import io.tenure.runtime.Limits;
import io.tenure.runtime.outgoing.ObjectCall;
import io.tenure.wire.Hashes;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * What a turn has read from other objects. A callee keeps no record of a read, and the result may
 * be an argument of the turn's next call, so a further attempt has to be given it from here.
 */
final class RecordedReads {
  private static final int ENTRY_OVERHEAD_BYTES = 32;

  private final Map<Long, ByteString> results = new LinkedHashMap<>(0);
  private long bytes;

  RecordedReads(Map<Long, ByteString> earlier) {
    earlier.forEach(this::add);
  }

  static long idOf(ObjectCall call, String key) {
    return Hashes.of(String.join("\0", key, call.callee(), call.arguments().toStringUtf8()));
  }

  /** Null if the call has to be made. */
  ByteString find(long id) {
    return results.get(id);
  }

  /** A result that does not fit is left out, and a further attempt reads afresh. */
  void add(long id, ByteString result) {
    long moreBytes = (long) result.size() + ENTRY_OVERHEAD_BYTES;
    if (bytes + moreBytes <= Limits.VALUE_BYTES && results.putIfAbsent(id, result) == null) {
      bytes += moreBytes;
    }
  }

  Map<Long, ByteString> results() {
    return results;
  }
}
