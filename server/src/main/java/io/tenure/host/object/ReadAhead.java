package io.tenure.host.object;

import com.google.protobuf.ByteString;
import io.tenure.flow.Limiter;
import io.tenure.wire.Load;
import io.tenure.wire.Page;

/**
 * Decides how much a waiting turn fetches beyond a row that it lacks. The amount doubles while the
 * turn goes on to read what came with the last such row, and halves while it does not. So a scan
 * takes few round trips, and scattered reads move few bytes.
 */
final class ReadAhead {
  private static final int FIRST_BYTES = Limiter.SMALL_BYTES;
  private static final int LEAST_BYTES = FIRST_BYTES / 4;
  private static final int MOST_BYTES = 1 << 20;

  private int bytes = FIRST_BYTES;

  /** Null until a page has come. */
  private ByteString lastFrom;

  private ByteString lastTo;
  private boolean wasOfUse;

  void noteRead(ByteString key) {
    var order = ByteString.unsignedLexicographicalComparator();
    wasOfUse =
        wasOfUse
            || (lastFrom != null
                && order.compare(key, lastFrom) > 0
                && order.compare(key, lastTo) <= 0);
  }

  Load scale(Load load) {
    if (lastFrom != null) {
      bytes = Math.clamp(wasOfUse ? 2L * bytes : bytes / 2, LEAST_BYTES, MOST_BYTES);
    }
    int limit = (int) ((long) load.getLimit() * bytes / FIRST_BYTES);
    return load.toBuilder().setLimit(limit).setMostBytes(bytes).build();
  }

  void noteLoaded(Page page) {
    lastFrom = page.getFrom();
    lastTo = page.getTo();
    wasOfUse = false;
  }
}
