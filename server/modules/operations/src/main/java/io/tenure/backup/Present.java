package io.tenure.backup;

import io.tenure.admin.RestoreClient;
import io.tenure.backup.archive.Archive;
import io.tenure.backup.archive.Moment;
import io.tenure.backup.archive.Times;
import io.tenure.backup.open.StateDigest;
import io.tenure.runtime.alarms.AlarmTable;
import io.tenure.wire.ObjectNames;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;

/**
 * The objects of a live cluster as they are now, by its archive.
 *
 * @param own empty if the cluster keeps no history in the command's place
 */
record Present(Optional<Archive> own, RestoreClient edges, Scratch scratch) {
  /** The archive is at most so far behind, as long as all is well. */
  private static final Duration USUAL_LAG = Duration.ofSeconds(2);

  StateTable of(Selection wanted) throws BackupException, IOException, InterruptedException {
    Archive archive =
        own.orElseThrow(
            () ->
                new BackupException(
                    "this cluster keeps no history in this place, so its newer objects are unknown."
                        + " Name only objects that had state"));
    // A slow clock would miss the latest changes, and the archive would never reach a fast one.
    long soon = Math.max(Math.min(Times.now(), nodesTime()), archive.end() + USUAL_LAG.toNanos());
    return StateTable.of(new Moment(archive, soon), wanted, scratch);
  }

  private long nodesTime() throws BackupException, InterruptedException {
    try {
      Optional<String> time = edges.time();
      return time.isPresent() ? Times.parse(time.get()) : Long.MAX_VALUE;
    } catch (RestoreClient.Failed e) {
      throw new BackupException(e.getMessage());
    }
  }

  /**
   * The objects of a type whose state is not what it was, or that have had events since. Tenure's
   * own erasing of deleted data is no change.
   *
   * @param then their states at that moment
   * @param runs is told of each object's latest restore
   */
  Set<String> changedSince(Moment moment, StateTable then, Selection type, RestoreRuns runs)
      throws BackupException, IOException, InterruptedException {
    StateTable now = of(type);
    boolean isOneHistory = then.manifest().isContinuedBy(now.manifest());
    Set<String> changed = new LinkedHashSet<>();
    var swept = new SweptObjects();
    boolean[] isAny = {false};
    now.forEachObject(
        some -> {
          isAny[0] = true;
          for (String object : some) {
            BackedUpObject before = then.object(object);
            BackedUpObject after = now.object(object);
            if (!isOneHistory || !hasSameCommits(before, after)) {
              runs.note(object, after.restoreHead());
              if (differ(before, after)) {
                changed.add(object);
                if (isOneHistory && !hasEmitted(before, after)) {
                  swept.consider(object, before, after);
                }
              }
            }
          }
        });
    then.forEachObject(
        some -> {
          isAny[0] = true;
          for (String object : some) {
            BackedUpObject after = now.object(object);
            if (after.lease().getSequence() == 0 && differ(then.object(object), after)) {
              changed.add(object);
            }
          }
        });
    if (!isAny[0]) {
      throw new BackupException(
          "the archive has no object of the type " + ObjectNames.typeOf(type.prefix()));
    }
    changed.removeAll(swept.findIn(own.orElseThrow(), moment.time()));
    return changed;
  }

  private static boolean hasSameCommits(BackedUpObject before, BackedUpObject after) {
    return before.lease().getSequence() == after.lease().getSequence()
        && after.lease().getPreparedSequence() == 0;
  }

  /** A commit may store no more than the result of a key. */
  private boolean differ(BackedUpObject before, BackedUpObject after)
      throws BackupException, IOException, InterruptedException {
    try {
      return hasEmitted(before, after)
          || !StateDigest.of(before::forEachRowInOrder, scratch)
              .equals(StateDigest.of(after::forEachRowInOrder, scratch));
    } catch (AlarmTable.Damaged _) {
      return true;
    }
  }

  /** A restore skips an event's number. */
  private static boolean hasEmitted(BackedUpObject before, BackedUpObject after)
      throws BackupException, IOException {
    return after.lastEvent()
        > Math.max(before.lastEvent(), after.restoreHead().getReplacedAtEvent());
  }
}
