package io.tenure.backup;

import io.tenure.backup.archive.Archive;
import io.tenure.backup.archive.ChangeReader;
import io.tenure.wire.Change;
import io.tenure.wire.Commit;
import io.tenure.wire.StateKeys;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Finds the objects whose rows differ from those of a moment only because they have been swept of
 * deleted data. Each commit of a sweep says that it is one. An object counts only if the archive
 * shows every one of its commits since the moment, and none of them is a change.
 */
final class SweptObjects {
  /** A sweep begins within an hour. Reading the whole archive could take longer than a restore. */
  private static final Duration MOST_HISTORY = Duration.ofHours(2);

  private static final int BYTES_AT_ONCE = 4 << 20;

  /** The numbers of an object's commits that have not been seen yet. */
  private record Unseen(long first, long last) {}

  private final Map<String, Unseen> undecided = new HashMap<>();
  private final Set<String> found = new HashSet<>();

  /** Whether the object's state may mean something else after this commit. */
  static boolean changesState(Commit commit) {
    return !commit.rare().getIsSweep()
        && (commit.deletesObject()
            || commit.rare().getClearsCount() > 0
            || commit.copyOfWrites().stream().anyMatch(it -> !StateKeys.isLasting(it.getKey())));
  }

  /** Both states must be of one history. */
  void consider(String object, BackedUpObject before, BackedUpObject after)
      throws BackupException, IOException {
    // A sweep that was not pending at the moment follows a change.
    if (after.lease().getPreparedSequence() == 0 && before.awaitsSweep()) {
      undecided.put(
          object, new Unseen(before.lease().getSequence() + 1, after.lease().getSequence()));
    }
  }

  /** Those among the objects that have been considered. */
  Set<String> findIn(Archive archive, long moment) throws IOException, InterruptedException {
    var reader = new ChangeReader(archive, Selection.of(Set.copyOf(undecided.keySet())), moment);
    try {
      for (long reached = moment - 1;
          !undecided.isEmpty()
              && reader.position() > reached
              && reader.position() - moment < MOST_HISTORY.toNanos(); ) {
        reached = reader.position();
        reader.next(BYTES_AT_ONCE).stream().filter(Change::hasCommit).forEach(this::note);
      }
    } catch (BackupException _) {
      // Any change may lie in a gap of the history, so the remaining objects count as changed.
    }
    return found;
  }

  private void note(Change change) {
    Unseen unseen = undecided.remove(change.getObject());
    if (unseen == null) {
      return;
    }
    Commit commit = Commit.parse(change.getCommit());
    if (commit.sequence() != unseen.first() || changesState(commit)) {
      return;
    }
    if (unseen.first() == unseen.last()) {
      found.add(change.getObject());
    } else {
      undecided.put(change.getObject(), new Unseen(unseen.first() + 1, unseen.last()));
    }
  }
}
