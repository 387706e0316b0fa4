package io.tenure.backup.archive;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.backup.BackupException;
import io.tenure.backup.archive.Removals.Erasure;
import io.tenure.store.shard.history.Scrub;
import io.tenure.wire.Change;
import io.tenure.wire.Commit;
import io.tenure.wire.Lease;
import io.tenure.wire.ObjectPiece;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides what {@link Removals} leave of a shard's history. The purge and every reader use it, so a
 * moment is the same before, during and after the files are rewritten.
 *
 * <p>What a name has been given since its erasure is its <em>later life</em>, which stays. It is
 * whole in the shard where the erasure happened, and from any base that has it. If it arrives from
 * another shard, its rows cannot be told from erased ones, and only its commits stay.
 *
 * <p>It must be given a base before the log that follows it, and the files in their order.
 */
final class Sieve {
  /** No moment from one time until just before another has all of this object. */
  record Loss(String object, long from, long until, boolean hasLeft) {
    BackupException at(long time) {
      String name = object.replaceAll("\\p{Cc}", "?");
      return BackupException.outsideHistory(
          hasLeft
              ? "%s has gone into a jurisdiction since %s, and its history outside was removed"
                  .formatted(name, Times.instant(time))
              : "%s was being erased at %s, and its state then is not known. Take a moment from %s on"
                  .formatted(name, Times.instant(time), Times.instant(until)));
    }
  }

  private final Removals removals;

  // By object: after which time its commits are a later life's, and after which its rows are too.
  private final Map<String, Long> begun = new HashMap<>();
  private final Map<String, Long> whole = new HashMap<>();

  /** The earliest, for each time at which some end. */
  private final Map<Long, Loss> losses = new HashMap<>();

  Sieve(Removals removals) {
    this.removals = removals;
  }

  /** Those among what it has been given so far. */
  Collection<Loss> losses() {
    return losses.values();
  }

  ByteString leaveOfBoundary(ByteString key) {
    return Scrub.ofBoundary(key, removals::includes);
  }

  ObjectPiece leaveOf(ObjectPiece piece, Base base) throws InvalidProtocolBufferException {
    String object = piece.getObject();
    Erasure erasure = removals.erased().get(object);
    if (hasLeft(object, base.time(), base.time() + 1)) {
      return Scrub.ofDeparted(piece);
    } else if (erasure == null || base.time() >= erasure.until()) {
      noteClean(object, erasure, base.time());
      return piece;
    }
    Lease lease = Lease.parseFrom(piece.getLease());
    if (isReached(lease.getErasures(), erasure)) {
      if (erasure.isCounted() && lease.getIncomingPieces() == 0 && !lease.getIsSecondCopy()) {
        noteClean(object, erasure, base.time());
      } else {
        noteArrival(object, erasure, base.time());
      }
    }
    return isAfter(whole, object, base.time() + 1)
        ? Scrub.ofEarlierLives(piece, erasure.count())
        : Scrub.of(piece);
  }

  Change leaveOf(Change change) throws InvalidProtocolBufferException {
    String object = change.getObject();
    long time = change.getTime();
    Erasure erasure = removals.erased().get(object);
    if (change.hasShard()) {
      return change;
    } else if (hasLeft(object, time, time)) {
      return Scrub.ofDeparted(change);
    } else if (erasure == null || time > erasure.until()) {
      return change;
    }
    if (change.hasLease() && isReached(Lease.parseFrom(change.getLease()).getErasures(), erasure)) {
      if (!erasure.isCounted()) {
        // Format 5 has scrubbed this lease, which may have held the state.
        whole.remove(object);
      }
      noteArrival(object, erasure, time);
    } else if ((change.hasCommit() || change.hasScrubbed())
        && isReached(erasuresIn(change), erasure)) {
      noteClean(object, erasure, time);
    } else if (change.hasScrubbed() && !erasure.isCounted()) {
      // It has been erased once more.
      begun.remove(object);
      whole.remove(object);
    }
    if (change.hasCommit() && isAfter(begun, object, time)) {
      noteLossUnlessWhole(object, erasure, time);
      return change;
    }
    return !change.hasCommit() && isAfter(whole, object, time)
        ? Scrub.ofEarlierLives(change, erasure.count())
        : Scrub.of(change);
  }

  /** Whether what is of this time must go, given the earliest end of a removal that covers it. */
  private boolean hasLeft(String object, long time, long leastUntil) {
    long until = removals.leftUntil(object);
    boolean isRemoved = until != 0 && until >= leastUntil;
    if (isRemoved) {
      note(new Loss(object, time, until, /* hasLeft= */ true));
    }
    return isRemoved;
  }

  private void noteClean(String object, Erasure erasure, long time) {
    if (erasure != null) {
      begun.merge(object, time, Math::min);
      whole.merge(object, time, Math::min);
    }
  }

  /** Without a count, only a commit that was left in the files shows that this life is the last. */
  private void noteArrival(String object, Erasure erasure, long time) {
    begun.merge(object, time, Math::min);
    if (erasure.isCounted()) {
      noteLossUnlessWhole(object, erasure, time);
    }
  }

  private void noteLossUnlessWhole(String object, Erasure erasure, long time) {
    if (!isAfter(whole, object, time)) {
      note(new Loss(object, time, erasure.until(), /* hasLeft= */ false));
    }
  }

  private void note(Loss loss) {
    losses.merge(loss.until(), loss, (one, other) -> one.from() <= other.from() ? one : other);
  }

  private static boolean isReached(long erasures, Erasure wanted) {
    return erasures >= Math.max(1, wanted.count());
  }

  private static boolean isAfter(Map<String, Long> times, String object, long time) {
    return time > times.getOrDefault(object, Long.MAX_VALUE);
  }

  private static long erasuresIn(Change change) {
    return Commit.parse(change.hasCommit() ? change.getCommit() : change.getScrubbed().getCommit())
        .rare()
        .getErasures();
  }
}
