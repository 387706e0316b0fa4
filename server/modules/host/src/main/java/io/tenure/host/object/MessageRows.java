package io.tenure.host.object;

import com.google.protobuf.ByteString;
import io.tenure.host.outbox.IncomingMessage;
import io.tenure.host.turn.Turn;
import io.tenure.wire.Load;
import io.tenure.wire.Page;
import io.tenure.wire.StateKeys;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Loads the rows that an object's waiting messages need, all in one round trip.
 *
 * <p>No turn may run until the last page has come. Otherwise a row could be written and trimmed
 * from the cache meanwhile, and a late page would bring back its old value.
 */
final class MessageRows {
  private static final int MOST_CALLS = 128;

  /** A larger row is left for its message to load by itself. */
  private static final int PAGE_BYTES = 2 << 10;

  private final Activation activation;
  private final LiveObject live;
  private final Runnable then;
  private int pagesOwed;

  MessageRows(Activation activation, LiveObject live, Runnable then) {
    this.activation = activation;
    this.live = live;
    this.then = then;
  }

  /** Returns false if it has asked for nothing, and the first call must load for itself. */
  boolean startLoading(CallQueue waiting) {
    if (!needsRow(waiting.first()) || !activation.tenancy.shared.memory().makeRoom()) {
      return false;
    }
    Set<ByteString> keys = new LinkedHashSet<>();
    for (Request request : waiting.firstFew(MOST_CALLS)) {
      if (needsRow(request) && request.work instanceof Work.Deliver(IncomingMessage message)) {
        keys.add(message.takeRowToLoadAhead());
      }
    }
    for (ByteString key : keys) {
      if (!activation.tenancy.loads.tryToAskAhead(activation.object, pageAt(key), this::arrived)) {
        break;
      }
      pagesOwed++;
    }
    return pagesOwed > 0;
  }

  /** Each call is tried only once, so a cache that keeps being emptied multiplies no loads. */
  private boolean needsRow(Request request) {
    ByteString key =
        request.work instanceof Work.Deliver(IncomingMessage message)
            ? message.rowToLoadAhead()
            : null;
    return key != null && !live.isCached(key);
  }

  private static Load pageAt(ByteString key) {
    return Load.newBuilder()
        .setFrom(key)
        .setTo(StateKeys.END)
        .setLimit(Turn.LEAST_TO_LOAD)
        .setMostBytes(PAGE_BYTES)
        .build();
  }

  private void arrived(Page page) {
    if (!activation.isClosed()) {
      live.loaded(page);
      if (--pagesOwed == 0) {
        then.run();
      }
    }
  }
}
