package io.tenure.backup;

import io.tenure.backup.archive.Archive;
import io.tenure.backup.archive.ChangeReader;
import io.tenure.backup.archive.Times;
import io.tenure.wire.Change;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.RestoreHead;
import io.tenure.wire.RestoreHead.Stage;
import io.tenure.wire.RestorePieces;
import io.tenure.wire.StateKeys;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the moment that undoes a restore, by waiting until the archive has that restore. So the
 * moment is exact, and has every write that the restore has replaced.
 */
final class Undo {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration POLL = Duration.ofMillis(100);

  private final Archive archive;
  private final long after;

  /** By object: when its restore was decided, and when it was last written before that. */
  private final Map<String, Long> decided = new HashMap<>();

  private final Map<String, Long> written = new HashMap<>();

  /** To be made before anything is restored. */
  Undo(Archive archive) throws BackupException, IOException, InterruptedException {
    this.archive = archive;
    this.after = archive.end();
  }

  /** Says, in sentences, how to undo the restores with this id. */
  List<String> describe(Set<String> objects, long id) throws InterruptedException {
    try {
      follow(objects, id);
    } catch (BackupException | IOException e) {
      return List.of(
          "No moment is known to undo this exactly, since %s. The archive had reached %s before it."
              .formatted(e.getMessage(), Times.instant(after)));
    }
    long first = Collections.min(decided.values()) - 1;
    List<String> later =
        objects.stream().filter(it -> written.getOrDefault(it, 0L) > first).sorted().toList();
    List<String> sentences = new ArrayList<>();
    sentences.add("To undo this, restore --at " + Times.instant(first));
    if (!later.isEmpty()) {
      sentences.add(
          "These were written again before their turn came, and have moments of their own:");
      later.forEach(
          it ->
              sentences.add(
                  "  %s %s"
                      .formatted(Times.instant(decided.get(it) - 1), LiveRestore.printable(it))));
    }
    return sentences;
  }

  private void follow(Set<String> objects, long id)
      throws BackupException, IOException, InterruptedException {
    var reader = new ChangeReader(archive, Selection.of(objects), after);
    long progressNanos = System.nanoTime();
    while (decided.size() < objects.size()) {
      long before = reader.position();
      for (Change change : reader.next(Integer.MAX_VALUE)) {
        if (change.hasCommit() && !decided.containsKey(change.getObject())) {
          note(change, id);
        }
      }
      if (reader.position() > before && reader.position() < Times.now() - PATIENCE.toNanos()) {
        progressNanos = System.nanoTime();
      } else if (System.nanoTime() - progressNanos > PATIENCE.toNanos()) {
        throw new BackupException("the restore has not reached the archive yet");
      } else if (reader.position() == before) {
        Thread.sleep(POLL);
      }
    }
  }

  private void note(Change change, long id) throws IOException {
    Commit commit = Commit.parse(change.getCommit());
    boolean changesState = commit.deletesObject() || commit.rare().getClearsCount() > 0;
    for (Entry write : commit.copyOfWrites()) {
      changesState |= !StateKeys.isLasting(write.getKey());
      if (write.getKey().equals(StateKeys.RESTORE_HEAD)) {
        RestoreHead head = RestoreHead.parseFrom(write.getValue());
        if (head.getId() == id
            && (RestorePieces.isDecided(head) || head.getStage() == Stage.DONE)) {
          decided.put(change.getObject(), change.getTime());
          return;
        }
      }
    }
    if (changesState) {
      written.put(change.getObject(), change.getTime());
    }
  }
}
