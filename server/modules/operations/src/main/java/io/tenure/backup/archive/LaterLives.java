package io.tenure.backup.archive;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.wire.Change;
import io.tenure.wire.Commit;
import io.tenure.wire.Lease;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the commits that names have had since they were erased. Those stay in a shard's log, or a
 * reader of the feed would lose live data.
 */
final class LaterLives {
  private final Map<String, Long> erasures;

  /** When the erasure happened in this shard, or the object came here after it. */
  private final Map<String, Long> beginnings = new HashMap<>();

  /** It is given how often each object had been erased when its purge was ordered. */
  LaterLives(Map<String, Long> erasures) {
    this.erasures = erasures;
  }

  /** Each file has its changes noted before any is asked about. They may have been scrubbed. */
  void note(Change change) throws InvalidProtocolBufferException {
    Long wanted = erasures.get(change.getObject());
    if (wanted != null && erasuresIn(change) >= wanted) {
      beginnings.merge(change.getObject(), change.getTime(), Math::min);
    }
  }

  private static long erasuresIn(Change change) throws InvalidProtocolBufferException {
    return switch (change.getKindCase()) {
      case COMMIT -> Commit.parse(change.getCommit()).rare().getErasures();
      case SCRUBBED -> Commit.parse(change.getScrubbed().getCommit()).rare().getErasures();
      case LEASE -> Lease.parseFrom(change.getLease()).getErasures();
      default -> 0;
    };
  }

  boolean have(Change change) {
    return change.hasCommit()
        && change.getTime() > beginnings.getOrDefault(change.getObject(), Long.MAX_VALUE);
  }
}
