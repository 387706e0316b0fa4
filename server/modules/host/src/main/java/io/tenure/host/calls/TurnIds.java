package io.tenure.host.calls;

import com.google.protobuf.ByteString;
import io.tenure.runtime.outgoing.RandomIds;
import io.tenure.wire.Call;

/**
 * Makes a turn's random ids, and the keys of its effects. Nothing is stored for them: each is a
 * keyed hash of the turn's idempotency key and its position in the turn, under a secret that all
 * hosts share. So every run of the turn gets the same ids, on any owner. A key takes effect only
 * once, so no other turn gets them.
 *
 * <p>A turn without a key, such as an alarm's, draws a {@linkplain Request#spareKey spare} one.
 * That is saved as the alarm's key before anything outside the turn can keep one of its ids.
 */
public final class TurnIds {
  private TurnIds() {}

  /** To be called by the thread that runs the turn. */
  static String idOf(CallingRequest request, String position, ByteString secret) {
    Call call = request.call;
    String key = request.independentKeys().getKey();
    return RandomIds.derive(
        secret,
        call.getObject(),
        call.getMethod(),
        // A client can work out the key of an object's call, and must not get that call's ids.
        call.getOrigin().getObject(),
        key.isEmpty() ? request.spareKey(RandomIds::newKey) : key,
        position);
  }
}
