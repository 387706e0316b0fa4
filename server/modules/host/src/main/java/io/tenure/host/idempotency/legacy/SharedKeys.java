package io.tenure.host.idempotency.legacy;

import io.tenure.payload.WebCalls;
import io.tenure.wire.Call;
import io.tenure.wire.KeyRecord;

/**
 * In the third format, all HTTP requests without a scope shared one set of keys. That form of a key
 * is now such a request's rival.
 */
public final class SharedKeys {
  private SharedKeys() {}

  /** Whether the record of the call's rival key is that of a turn which was left half done then. */
  public static boolean isOfHalfDoneTurn(KeyRecord rival, Call call) {
    return rival.getMayHaveChangedOthers()
        && call.getMethod().equals(WebCalls.WRITE)
        && !WebCalls.requestIn(call.getArguments()).getIsAuthorized();
  }
}
