package io.tenure.host.idempotency;

import io.tenure.wire.FoundKey;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * The keys that are looked up together with one object's lease. After a failover most calls are
 * resent ones, and each would otherwise need a question of its own once the object had started.
 */
public final class WaitingKeys {
  private static final int MOST_CALLS = 64;

  private final List<KeyedRequest> calls = new ArrayList<>(1);
  private final List<String> keys = new ArrayList<>(1);

  /** A call that is left out has its key looked up later, if that proves necessary. */
  public void add(KeyedRequest request) {
    if (!request.call.getKey().isEmpty()
        && request.usualSpelling == null
        && request.call.getTwinKey().isEmpty()
        && calls.size() < MOST_CALLS) {
      calls.add(request);
      keys.add(request.call.getKey());
      if (hasRival(request)) {
        keys.add(request.call.getRivalKey());
      }
    }
  }

  public List<String> all() {
    return keys;
  }

  /**
   * Gives each call what storage knows of its keys. Call it before the object's first turn.
   *
   * @param answers one for each of {@link #all}, or none
   */
  public void found(List<FoundKey> answers, long lastAppliedBatch) {
    if (answers.size() != keys.size()) {
      return;
    }
    Iterator<FoundKey> rest = answers.iterator();
    for (KeyedRequest request : calls) {
      FoundKey own = rest.next();
      FoundKey rival = hasRival(request) ? rest.next() : null;
      // An expired rival may have been an operator's, and finding that out takes a further lookup.
      if (!request.isAnswered() && (rival == null || !rival.getExpired())) {
        StoredKeys stored = request.beginLookup();
        stored.own = own;
        stored.rival = rival == null ? null : KeyLookup.withoutResult(rival);
        stored.askedAtBatch = lastAppliedBatch;
      }
    }
  }

  private static boolean hasRival(KeyedRequest request) {
    return request.call.hasRivalKey();
  }
}
