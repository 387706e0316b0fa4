package io.tenure.backup;

import static java.util.stream.Collectors.toSet;

import io.tenure.admin.RestoreClient;
import io.tenure.wire.Hashes;
import io.tenure.wire.RestoreHead;
import io.tenure.wire.RestoreHead.Stage;
import io.tenure.wire.RestorePieces;
import io.tenure.wire.RestoreRequest;
import io.tenure.wire.RestoreRun;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * What the objects say about the earlier runs of one command. A run that has not ended is taken up,
 * so that one moment undoes both.
 */
final class RestoreRuns {
  private record Trace(RestoreRun run, boolean isDecided) {}

  private final long command;
  private final Map<String, Trace> traces = new ConcurrentHashMap<>();

  /**
   * @param moment the id of its backup
   * @param selection the type or the objects that the command names
   */
  RestoreRuns(String moment, Set<String> selection) {
    long seed = Hashes.of(moment);
    this.command = selection.stream().mapToLong(it -> Hashes.salted(seed, it)).sum();
  }

  /** Takes the record of an object's latest restore. */
  void note(String object, RestoreHead head) {
    if (head.hasRun() && head.getRun().getCommand() == command) {
      traces.put(object, new Trace(head.getRun(), isDecided(head)));
    }
  }

  static boolean isDecided(RestoreHead head) {
    return RestorePieces.isDecided(head) || head.getStage() == Stage.DONE;
  }

  void askEach(Set<String> objects, RestoreClient cluster)
      throws BackupException, IOException, InterruptedException {
    Parallel.forEachUntilFailure(
        List.copyOf(objects),
        LiveRestore.OBJECTS_AT_ONCE,
        object -> {
          note(object, StateUpload.awaitEndOfCopying(cluster.forObject(object)));
          return null;
        });
  }

  /** Takes a time that the archive has reached. */
  RestoreRun unfinishedOrNew(long now) {
    List<RestoreRun> runs = traces.values().stream().map(Trace::run).distinct().toList();
    long latest = runs.stream().mapToLong(RestoreRun::getBeganAfter).max().orElse(0);
    boolean isOpen =
        latest != 0
            && runs.stream().noneMatch(it -> it.getBeganAfter() == latest && it.getHasEnded());
    return RestoreRun.newBuilder().setCommand(command).setBeganAfter(isOpen ? latest : now).build();
  }

  Set<String> objectsOf(RestoreRun run) {
    return objectsWith(it -> it.run().equals(run));
  }

  Set<String> decidedObjectsOf(RestoreRun run) {
    return objectsWith(it -> it.run().equals(run) && it.isDecided());
  }

  private Set<String> objectsWith(Predicate<Trace> test) {
    return traces.keySet().stream().filter(it -> test.test(traces.get(it))).collect(toSet());
  }

  /**
   * To be called once the operator has been told how to undo the run. Every object hears of it,
   * since other restores may overwrite the records of all but one.
   */
  static void end(RestoreRun run, Set<String> objects, RestoreClient cluster)
      throws BackupException, IOException, InterruptedException {
    RestoreRequest end = RestoreRequest.newBuilder().setRun(run).build();
    Parallel.forEachUntilFailure(
        List.copyOf(objects),
        LiveRestore.OBJECTS_AT_ONCE,
        object -> StateUpload.ask(cluster.forObject(object), end));
  }
}
