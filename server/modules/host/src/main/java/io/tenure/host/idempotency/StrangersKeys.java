package io.tenure.host.idempotency;

import io.tenure.payload.WebCalls;
import io.tenure.wire.Call;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Keys;
import io.tenure.wire.Status;

/**
 * The keys of HTTP requests that have no token. Unless it is a UUIDv7, which only its maker knows,
 * anybody may send such a key, and only the handler can tell a webhook's sender from an impostor,
 * usually by a header.
 *
 * <p>So a request that changes nothing leaves its key free. Its record answers only exact copies,
 * which must not succeed after their sender has been refused. A request that changes something uses
 * up its key, and the handler judges each repeat whose headers differ.
 */
public final class StrangersKeys {
  private StrangersKeys() {}

  /**
   * Whether the record of the call's twin key is that of an attempt which may have taken effect.
   */
  static boolean isOfEarlierAttempt(KeyRecord twin, Call call) {
    return (!Keys.leavesKeyFree(twin.getStatus()) || twin.getMayHaveChangedOthers())
        && twin.getFingerprint() == Fingerprints.of(call)
        && twin.getUnknownTokenHash() == call.getAcceptedTokenHash();
  }

  /** What is stored in place of the ordinary record of such a call. */
  public static KeyRecord recordOf(Call call, KeyRecord ordinary, boolean hasChanges) {
    if (Keys.leavesKeyFree(ordinary.getStatus())) {
      return ordinary;
    }
    KeyRecord.Builder record =
        ordinary.toBuilder()
            .setHeadersFingerprint(WebCalls.fingerprintOfHeaders(call.getArguments()));
    boolean hasApplied = ordinary.getStatus() == Status.OK && hasChanges;
    if (!hasApplied && !ordinary.getMayHaveChangedOthers()) {
      record.setAnsweredStatus(ordinary.getStatus()).setStatus(Status.BAD_REQUEST);
    }
    return record.build();
  }

  /** Whether the record was made for this call, with these very headers. */
  static boolean isOfCopy(KeyRecord first, Call call) {
    return first.getFingerprint() == Fingerprints.of(call)
        && first.getHeadersFingerprint() == WebCalls.fingerprintOfHeaders(call.getArguments());
  }

  /** Whether the call repeats the one that has this record, but may come from somebody else. */
  public static boolean mayHaveAnotherSender(KeyRecord first, Call call) {
    return call.getIsKeyGuessable()
        && first.getHeadersFingerprint() != 0
        && first.getFingerprint() == Fingerprints.of(call)
        && !isOfCopy(first, call);
  }
}
