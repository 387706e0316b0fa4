package io.tenure.backup;

import io.tenure.backup.archive.Archive;
import io.tenure.backup.archive.ChangeReader;
import io.tenure.backup.archive.Times;
import io.tenure.wire.Change;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.RestoreHead;
import io.tenure.wire.RestoreRun;
import io.tenure.wire.StateKeys;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the moment that undoes a restore, by waiting until the archive has that restore. So the
 * moment is exact, and has every write that the restore has replaced, in this run of the command or
 * in one that it has taken up.
 */
final class Undo {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration POLL = Duration.ofMillis(100);

  /** When an object's restore was decided, and when it was last written before that. */
  private record Replacement(String object, long decided, long written) {}

  private final Archive archive;
  private final RestoreRun run;
  private final long id;

  /** In the order of their times. */
  private final List<Replacement> replacements = new ArrayList<>();

  /** By object, for those that have been written since the run last replaced their state. */
  private final Map<String, Long> written = new HashMap<>();

  /** By object: the number of its latest restore that belongs to the run. */
  private final Map<String, Long> numbers = new HashMap<>();

  private final Set<String> awaitedOfThisRun = new HashSet<>();
  private final Set<String> awaitedOfAnyRun = new HashSet<>();

  /** The id is that of this very run's restores. */
  Undo(Archive archive, RestoreRun run, long id) {
    this.archive = archive;
    this.run = run;
    this.id = id;
  }

  /**
   * Says, in sentences, how to undo the run.
   *
   * @param objects all that it may have changed
   * @param done those that this very run has restored
   * @param doneEarlier those that the runs before it have
   */
  List<String> describe(Set<String> objects, Set<String> done, Set<String> doneEarlier)
      throws InterruptedException {
    awaitedOfThisRun.addAll(done);
    awaitedOfAnyRun.addAll(doneEarlier);
    try {
      follow(objects);
    } catch (BackupException | IOException e) {
      return List.of(
          "No moment is known to undo this exactly, since %s. The archive had reached %s before it."
              .formatted(e.getMessage(), Times.instant(run.getBeganAfter())));
    }
    if (replacements.isEmpty()) {
      return List.of();
    }
    long first = replacements.getFirst().decided() - 1;
    List<String> sentences = new ArrayList<>();
    sentences.add("To undo this, restore --at " + Times.instant(first));
    List<String> later =
        replacements.stream()
            .filter(it -> it.written() > first)
            .sorted(Comparator.comparing(Replacement::object))
            .map(
                it ->
                    "  %s %s"
                        .formatted(
                            Times.instant(it.decided() - 1), LiveRestore.printable(it.object())))
            .toList();
    if (!later.isEmpty()) {
      sentences.add(
          "These were written again before their turn came, and have moments of their own:");
      sentences.addAll(later);
    }
    return sentences;
  }

  private void follow(Set<String> objects)
      throws BackupException, IOException, InterruptedException {
    var reader = new ChangeReader(archive, Selection.of(objects), run.getBeganAfter());
    long progressNanos = System.nanoTime();
    long present = archive.end();
    while (!awaitedOfThisRun.isEmpty() || !awaitedOfAnyRun.isEmpty()) {
      long before = reader.position();
      for (Change change : reader.next(Integer.MAX_VALUE)) {
        if (change.hasCommit()) {
          note(change);
        }
      }
      if (reader.position() > before && before < present) {
        progressNanos = System.nanoTime();
      } else if (System.nanoTime() - progressNanos > PATIENCE.toNanos()) {
        throw new BackupException("the restore has not reached the archive yet");
      } else if (reader.position() == before) {
        Thread.sleep(POLL);
      }
    }
  }

  private void note(Change change) throws IOException {
    Commit commit = Commit.parse(change.getCommit());
    for (Entry write : commit.copyOfWrites()) {
      if (write.getKey().equals(StateKeys.RESTORE_HEAD)) {
        RestoreHead head = RestoreHead.parseFrom(write.getValue());
        if ((head.getId() == id || head.getRun().equals(run)) && RestoreRuns.isDecided(head)) {
          noteStepOfRestore(change, head);
          return;
        }
      }
    }
    if (SweptObjects.changesState(commit)) {
      written.put(change.getObject(), change.getTime());
    }
  }

  private void noteStepOfRestore(Change change, RestoreHead head) {
    String object = change.getObject();
    Long previous = numbers.put(object, head.getNumber());
    if (previous == null || previous != head.getNumber()) {
      Long lastWritten = written.remove(object);
      if (previous == null || lastWritten != null) {
        replacements.add(
            new Replacement(object, change.getTime(), lastWritten == null ? 0 : lastWritten));
      }
    }
    awaitedOfAnyRun.remove(object);
    if (head.getId() == id) {
      awaitedOfThisRun.remove(object);
    }
  }
}
