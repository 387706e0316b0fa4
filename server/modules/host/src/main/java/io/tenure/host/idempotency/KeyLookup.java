package io.tenure.host.idempotency;

import io.tenure.wire.Answer;
import io.tenure.wire.FoundKey;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Keys;
import io.tenure.wire.MessageIds;
import java.util.function.Consumer;

/**
 * Gathers what several shards know of one key. An object that has moved has left the results of its
 * UUIDv7 keys behind, so a key that is old enough may be recorded in any of its earlier homes.
 */
public final class KeyLookup implements Consumer<Answer> {
  private final Consumer<FoundKey> then;
  private int unanswered;
  private FoundKey best = FoundKey.getDefaultInstance();

  /** Null unless a purge has taken the record of a half-done turn. */
  private FoundKey halfDoneMark;

  public KeyLookup(int shards, Consumer<FoundKey> then) {
    this.unanswered = shards;
    this.then = then;
  }

  @Override
  public void accept(Answer answer) {
    FoundKey found = answer.getKey();
    int order = Integer.compare(rankOf(found), rankOf(best));
    if (found.getWasHalfDone()) {
      halfDoneMark = found;
    } else if (order > 0 || (order == 0 && isLater(found.getRecord()))) {
      best = found;
    }
    if (--unanswered == 0) {
      // That mark hides no result, so the turn goes on if another shard has been handed its record.
      boolean knowsMore = rankOf(best) > 1 || best.getRecord().getMayHaveChangedOthers();
      then.accept(halfDoneMark == null || knowsMore ? best : halfDoneMark);
    }
  }

  /**
   * Of two attempts with one number or none, only the later can know of calls that the other lacks.
   */
  private boolean isLater(KeyRecord found) {
    KeyRecord other = best.getRecord();
    if (!found.getCallNumber().equals(other.getCallNumber())) {
      return MessageIds.isAfter(found.getCallNumber(), other.getCallNumber());
    }
    return found.getMayHaveChangedOthers() == other.getMayHaveChangedOthers()
        ? found.getCallLog().getRevision() > other.getCallLog().getRevision()
        : found.getMayHaveChangedOthers();
  }

  /** Whether an answer is still on its way, or has brought the result that the call will get. */
  public static boolean needsRoom(KeyedRequest request) {
    return isUnanswered(request)
        || KeyCheck.isAnswerTo(request, request.storedKeys().own)
        || (request.usualSpelling != null
            && KeyCheck.isAnswerTo(request, request.usualSpelling.found));
  }

  static boolean isUnanswered(KeyedRequest request) {
    return request.storedKeys().own == null
        || (request.storedKeys().rival == null && request.call.hasRivalKey())
        || (request.storedKeys().twin == null && !request.call.getTwinKey().isEmpty())
        || (request.usualSpelling != null && request.usualSpelling.isUnanswered());
  }

  /** Keeps only whether the key was used, and with which status. */
  public static FoundKey withoutResult(FoundKey found) {
    return found.hasRecord()
        ? found.toBuilder().setRecord(found.getRecord().toBuilder().clearValue()).build()
        : found;
  }

  /**
   * Chooses between what is known of a key's two spellings. Both can have a result only if the
   * first format took them for two keys, and then the call is owed its own. Of two records that
   * leave the key free, the one in the usual spelling is the later.
   */
  static FoundKey decisiveOf(FoundKey asSent, FoundKey asUsual) {
    boolean hasOwnResult =
        asSent.hasRecord() && !Keys.leavesKeyFree(asSent.getRecord().getStatus());
    return hasOwnResult || rankOf(asSent) > rankOf(asUsual) ? asSent : asUsual;
  }

  /** A key is used up once at most. A shard that has forgotten it may be where that happened. */
  private static int rankOf(FoundKey found) {
    if (found.hasRecord()) {
      return Keys.leavesKeyFree(found.getRecord().getStatus()) ? 1 : 3;
    }
    return found.getExpired() ? 2 : 0;
  }
}
