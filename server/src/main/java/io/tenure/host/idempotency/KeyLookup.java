package io.tenure.host.idempotency;

import io.tenure.wire.Answer;
import io.tenure.wire.FoundKey;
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

  public KeyLookup(int shards, Consumer<FoundKey> then) {
    this.unanswered = shards;
    this.then = then;
  }

  @Override
  public void accept(Answer answer) {
    int order = Integer.compare(rankOf(answer.getKey()), rankOf(best));
    if (order > 0 || (order == 0 && isOfLaterCall(answer.getKey()))) {
      best = answer.getKey();
    }
    if (--unanswered == 0) {
      then.accept(best);
    }
  }

  private boolean isOfLaterCall(FoundKey found) {
    return MessageIds.isAfter(found.getRecord().getCallNumber(), best.getRecord().getCallNumber());
  }

  /** A key is used up once at most. A shard that has forgotten it may be where that happened. */
  private static int rankOf(FoundKey found) {
    if (found.hasRecord()) {
      return Keys.leavesKeyFree(found.getRecord().getStatus()) ? 1 : 3;
    }
    return found.getExpired() ? 2 : 0;
  }
}
