package io.tenure.host.turn;

import com.google.protobuf.ByteString;
import io.tenure.flow.Limiter;
import io.tenure.wire.Load;
import io.tenure.wire.Page;
import java.util.Comparator;

/**
 * Decides how much a waiting turn fetches beyond a row that it lacks. The amount doubles while the
 * turn goes on to read what came with the last such row, and halves while it does not. So a scan in
 * either direction takes few round trips, and scattered reads move few bytes.
 */
public final class ReadAhead {
  private static final int FIRST_BYTES = Limiter.SMALL_BYTES;
  private static final int LEAST_BYTES = FIRST_BYTES / 4;
  private static final int MOST_BYTES = 1 << 20;
  private static final int DESCENTS_OF_A_SCAN = 3;
  private static final Comparator<ByteString> ORDER =
      ByteString.unsignedLexicographicalComparator();

  private int bytes = FIRST_BYTES;

  /** Null until a page has come. */
  private ByteString lastFrom;

  private ByteString lastTo;
  private boolean wasOfUse;

  /** The last key that was missed, and for how many misses in a row the keys have fallen. */
  private ByteString lastMissed = ByteString.EMPTY;

  private int descents;

  void noteRead(ByteString key) {
    wasOfUse =
        wasOfUse
            || (lastFrom != null
                && ORDER.compare(key, lastFrom) > 0
                && ORDER.compare(key, lastTo) <= 0);
  }

  /** Adapts a load that goes upwards from the missed key. */
  Load adapt(Load load) {
    if (lastFrom != null) {
      bytes = Math.clamp(wasOfUse ? 2L * bytes : bytes / 2, LEAST_BYTES, MOST_BYTES);
    }
    descents = ORDER.compare(load.getFrom(), lastMissed) < 0 ? descents + 1 : 0;
    lastMissed = load.getFrom();
    int limit = (int) ((long) load.getLimit() * bytes / FIRST_BYTES);
    Load.Builder adapted = load.toBuilder().setLimit(limit).setMostBytes(bytes);
    if (descents >= DESCENTS_OF_A_SCAN) {
      adapted
          .clearFrom()
          .setTo(lastMissed.concat(ByteString.copyFrom(new byte[1])))
          .setDownwards(true);
    }
    return adapted.build();
  }

  void noteLoaded(Page page) {
    lastFrom = page.getFrom();
    lastTo = page.getTo();
    wasOfUse = false;
  }
}
