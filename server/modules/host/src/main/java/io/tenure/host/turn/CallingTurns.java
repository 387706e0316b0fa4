package io.tenure.host.turn;

import io.tenure.flow.ByteBudget;
import io.tenure.flow.Limiter;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the arguments and answers of one loop's turns that wait for their calls. They hold no
 * thread and stand in no queue, so no other limit sees them.
 *
 * <p>The turns of one method at one depth of calls are a group. In the whole process, a group may
 * take only a share of the budget that the other groups have left. So a crowd leaves room for other
 * methods, and callers leave room for their callees.
 */
public final class CallingTurns {
  private static final double SHARE_FOR_NEW_WORK = 0.2;
  private static final double SHARE_FOR_ROOTS = 0.4;
  private static final double SHARE_FOR_CALLEES = 0.6;
  private static final double SHARE_FOR_SMALL_TURNS = 0.8;

  private record Key(String kind, int depth) {}

  private static final class Group {
    final Limiter bytes;

    /** What its last two turns have held. One large turn says nothing about the next. */
    long lastBytes;

    long earlierBytes;

    Group(Limiter bytes) {
      this.bytes = bytes;
    }
  }

  private final ByteBudget budget;
  private final Limiter bytes;
  private final Map<Key, Group> groups = new HashMap<>();

  CallingTurns(ByteBudget budget) {
    this.budget = budget;
    this.bytes = budget.newLimiter();
  }

  /**
   * Returns null if there is no room for the turn.
   *
   * @param depth how many turns wait for it
   * @param argumentBytes those of its first call
   */
  public Place tryToAdmit(String kind, int depth, boolean startsAfresh, long argumentBytes) {
    Group group =
        groups.computeIfAbsent(
            new Key(kind, depth), key -> new Group(budget.tallyOf(key).newLimiter()));
    var place = new Place(group, depth == 0 ? SHARE_FOR_ROOTS : SHARE_FOR_CALLEES);
    long expectedBytes = Math.max(argumentBytes, Math.min(group.lastBytes, group.earlierBytes));
    boolean isNewWork = depth == 0 && !startsAfresh;
    return isNewWork && !place.tryToReserve(expectedBytes, SHARE_FOR_NEW_WORK) ? null : place;
  }

  /** One attempt at a turn, from its first call to its end. */
  public final class Place {
    private final Group group;
    private final double largestShare;
    private long reservedBytes;
    private long usedBytes;

    private Place(Group group, double largestShare) {
      this.group = group;
      this.largestShare = largestShare;
    }

    /** If it returns false, the turn has to be turned away. */
    public boolean tryToHold(long moreBytes) {
      usedBytes += moreBytes;
      boolean hasRoom = tryToReserve(usedBytes, largestShare);
      if (!hasRoom) {
        noteBytes();
      }
      return hasRoom;
    }

    /** A turn that is larger than the budget gets through while it has most of that itself. */
    private boolean tryToReserve(long wantedBytes, double share) {
      if (wantedBytes <= reservedBytes) {
        return true;
      }
      boolean hasRoom =
          isGroupWithin(wantedBytes <= Limiter.SMALL_BYTES ? SHARE_FOR_SMALL_TURNS : share);
      if (!hasRoom && 2 * reservedBytes <= bytes.bytes()) {
        return false;
      }
      reserve(wantedBytes);
      return true;
    }

    private boolean isGroupWithin(double share) {
      double ownFill = group.bytes.fillOfProcess();
      double othersFill = bytes.fillOfProcess() - ownFill;
      return ownFill <= share * (1 - othersFill);
    }

    private void reserve(long wantedBytes) {
      bytes.addBytes(wantedBytes - reservedBytes);
      group.bytes.addBytes(wantedBytes - reservedBytes);
      reservedBytes = wantedBytes;
    }

    /** The turn has an outcome. */
    public void concluded() {
      noteBytes();
    }

    private void noteBytes() {
      group.earlierBytes = group.lastBytes;
      group.lastBytes = usedBytes;
    }

    public void leave() {
      reserve(0);
    }
  }
}
