package io.tenure.host.idempotency;

import com.google.protobuf.ByteString;
import io.tenure.host.reply.Replies;
import io.tenure.host.turn.Turn;
import io.tenure.payload.WebAnswer;
import io.tenure.payload.WebCalls;
import io.tenure.wire.Call;
import io.tenure.wire.CallerKeys;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Keys;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;

/**
 * The keys of HTTP requests that have no token. Unless it is a UUIDv7, which only its maker knows,
 * anybody may send such a key, and only the handler can tell a webhook's sender from an impostor,
 * usually by a header.
 *
 * <p>So a request that changes nothing leaves its key free. Its record answers only exact copies,
 * which must not succeed after their sender has been refused. A request that changes something uses
 * up its key, and no repeat runs. One with other headers may be a stranger's, and learns only that
 * the first has succeeded.
 *
 * <p>A kept instance that answers with a status below 400 may have changed only its fields, so that
 * uses up the key too. But a handler may answer a forgery with 200, so the key stays free if the
 * fields are proven to be as before.
 */
public final class StrangersKeys {
  private static final String WITHHELD =
      "a request with this idempotency key was applied, and its response is shown only to a"
          + " repeat with the same headers, unless the key is a UUIDv7";

  private static final ByteString REASON_WITHHELD =
      ByteString.copyFromUtf8(
          "the request failed, and its reason is not shown while one with the same idempotency key"
              + " and other headers is half done");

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
  public static KeyRecord recordOf(Call call, KeyRecord ordinary, Turn turn) {
    if (Keys.leavesKeyFree(ordinary.getStatus())) {
      return ordinary;
    }
    KeyRecord.Builder record =
        ordinary.toBuilder()
            .setHeadersFingerprint(WebCalls.fingerprintOfHeaders(call.getArguments()));
    if (!hasApplied(ordinary, turn) && !ordinary.getMayHaveChangedOthers()) {
      record.setAnsweredStatus(ordinary.getStatus()).setStatus(Status.BAD_REQUEST);
    }
    return record.build();
  }

  /** Whether the turn with this outcome may have changed anything. */
  public static boolean hasApplied(KeyRecord outcome, Turn turn) {
    return outcome.getStatus() == Status.OK
        && (turn.hasChanged()
            || (turn.mayHaveChangedFields()
                && WebCalls.answerIn(outcome.getValue())
                    .filter(answer -> answer.getStatus() < 400)
                    .isPresent()));
  }

  /** Whether the record was made for this call, with these very headers. */
  static boolean isOfCopy(KeyRecord first, Call call) {
    return first.getFingerprint() == Fingerprints.of(call)
        && first.getHeadersFingerprint() == WebCalls.fingerprintOfHeaders(call.getArguments());
  }

  /** A fingerprint of all that a handler can judge a sender by. It is never 0. */
  static long senderOf(Call call) {
    return WebCalls.fingerprintOfAll(call.getArguments()) | 1;
  }

  /** Whether the request is known to be a copy of the attempt that has left its turn half done. */
  public static boolean isOfFirstSender(KeyedRequest request) {
    return request.earlierAttempt().getSenderFingerprint() == senderOf(request.call);
  }

  /**
   * The key from which the request's ids follow, so that a stranger who is refused does not learn
   * those of the key's real sender. Null if they follow from its own key.
   */
  public static String keyOfSender(KeyedRequest request) {
    long sender = request.senderFingerprint();
    return sender == 0
        ? null
        : CallerKeys.scoped(Long.toHexString(sender), UsualSpelling.keysOf(request).getKey());
  }

  /** What a repeat is told that {@linkplain #mayHaveAnotherSender may have another sender}. */
  public static Reply.Builder answerToAnotherSender(KeyRecord first) {
    return WebCalls.answerIn(first.getValue())
        .filter(answer -> first.getStatus() == Status.OK && answer.getStatus() / 100 == 2)
        .map(answer -> Replies.ok().setValue(statusOf(answer)))
        .orElseGet(() -> Replies.error(Status.KEY_EXPIRED, WITHHELD));
  }

  /** Takes all out of a reply that the handler's code has worded. */
  public static void leaveOnlyTheStatus(Reply.Builder reply) {
    reply.setValue(
        reply.getStatus() == Status.OK
            ? WebCalls.answerIn(reply.getValue())
                .map(StrangersKeys::statusOf)
                .orElse(ByteString.EMPTY)
            : REASON_WITHHELD);
  }

  private static ByteString statusOf(WebAnswer answer) {
    return WebAnswer.newBuilder().setStatus(answer.getStatus()).build().toByteString();
  }

  /** Whether the call repeats the one that has this record, but may come from somebody else. */
  public static boolean mayHaveAnotherSender(KeyRecord first, Call call) {
    return call.getIsKeyGuessable()
        && first.getHeadersFingerprint() != 0
        && first.getFingerprint() == Fingerprints.of(call)
        && !isOfCopy(first, call);
  }
}
