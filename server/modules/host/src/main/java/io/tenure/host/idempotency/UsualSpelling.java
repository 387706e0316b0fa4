package io.tenure.host.idempotency;

import io.tenure.wire.Call;
import io.tenure.wire.CallerKeys;
import io.tenure.wire.FoundKey;
import io.tenure.wire.KeySpellings;
import io.tenure.wire.Keys;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The keys that a call would have had, if its client had written its key in the {@linkplain
 * KeySpellings usual way}. Only a call whose key is in quotes, or a UUID in capitals, has one.
 *
 * <p>Such a call is recorded in the usual spelling, where a retry in any spelling finds it. It is
 * looked up under both, because the first format recorded a key as it was sent.
 */
public final class UsualSpelling {
  /** Only its key, rival key and marker key matter. */
  final Call keys;

  final long keyMillis;

  /** What storage said about the key and about its rival; null until it has answered. */
  FoundKey found;

  FoundKey foundRival;

  private UsualSpelling(Call keys) {
    this.keys = keys;
    this.keyMillis = Keys.timeOf(keys.getKey());
  }

  /** Returns null unless the key is a client's, and is written in an unusual way. */
  static UsualSpelling of(Call call, boolean isKeyPacked) {
    // With a caller, the key that was sent may be another than the call's own.
    if ((isKeyPacked && call.isPlain())
        || call.getEdgeKey()
        || call.hasOrigin()
        || !call.body().hasKey()) {
      return null;
    }
    String sent = KeySpellings.sentIn(call);
    String usual = KeySpellings.usual(sent);
    if (usual.equals(sent)) {
      return null;
    }
    Call.Builder keys = Call.newBuilder().setMethod(call.getMethod());
    CallerKeys.assign(keys, call.getCaller(), usual);
    return new UsualSpelling(keys.build());
  }

  /** A call whose keys are the same however the request's client has spelled its own. */
  public static Call keysOf(KeyedRequest request) {
    return request.usualSpelling == null ? request.call : request.usualSpelling.keys;
  }

  /** Asks storage afresh. {@code find} takes a key, and what to do with the answer. */
  public void lookUp(BiConsumer<String, Consumer<FoundKey>> find) {
    found = null;
    foundRival = null;
    find.accept(keys.getKey(), answer -> found = answer);
    if (!keys.getRivalKey().isEmpty()) {
      find.accept(keys.getRivalKey(), answer -> foundRival = KeyLookup.withoutResult(answer));
    }
  }

  boolean isUnanswered() {
    return found == null || (foundRival == null && !keys.getRivalKey().isEmpty());
  }
}
