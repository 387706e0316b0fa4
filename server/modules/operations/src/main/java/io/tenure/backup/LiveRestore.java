package io.tenure.backup;

import static java.util.stream.Collectors.joining;

import io.tenure.admin.RestoreClient;
import io.tenure.wire.RestoreRequest;
import io.tenure.wire.RestoreRun;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Sets objects of a live cluster back, side by side, and says how far it has got. */
final class LiveRestore {
  static final int OBJECTS_AT_ONCE = 64;

  /** Up to so many objects are named one by one. */
  private static final int MOST_NAMED = 20;

  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

  private final ObjectRestorer restorer;
  private final RestoreClient cluster;
  private final Consumer<String> progress;

  /** Its id tells this run's restores from any others. */
  private final RestoreRequest.Builder identity =
      RestoreRequest.newBuilder().setId(ThreadLocalRandom.current().nextLong());

  private final Set<String> done = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean hasWarned = new AtomicBoolean();
  private long toldNanos = System.nanoTime();

  LiveRestore(ObjectRestorer restorer, RestoreClient cluster, Consumer<String> progress) {
    this.restorer = restorer;
    this.cluster = cluster;
    this.progress = progress;
  }

  long id() {
    return identity.getId();
  }

  /** Has each object record this, so that the next run can take this one up. */
  void belongTo(RestoreRun run) {
    identity.setRun(run);
  }

  /** The objects that have their new state. */
  Set<String> done() {
    return done;
  }

  /** Begins no further object after a failure, which is often one that all would meet. */
  void restore(List<String> objects) throws BackupException, IOException, InterruptedException {
    String asOf = restorer.states().manifest().takenAt();
    RestoreRequest own = identity.build();
    Parallel.forEachUntilFailure(
        objects,
        OBJECTS_AT_ONCE,
        object -> {
          restorer.restore(object, cluster.forObject(object), own, this::warn);
          done.add(object);
          if (objects.size() <= MOST_NAMED) {
            progress.accept("Restored %s as of %s.".formatted(printable(object), asOf));
          } else {
            tellCount(objects.size());
          }
          return null;
        });
    if (objects.size() > MOST_NAMED) {
      progress.accept("Restored %d objects as of %s.".formatted(objects.size(), asOf));
    }
  }

  void copy(String object, String copy) throws BackupException, IOException, InterruptedException {
    restorer.restore(object, cluster.forObject(copy), identity.build(), () -> {});
    progress.accept(
        "%s now has the state that %s had at %s, without its alarms."
            .formatted(printable(copy), printable(object), restorer.states().manifest().takenAt()));
  }

  private void warn() {
    if (hasWarned.compareAndSet(false, true)) {
      progress.accept(
          "Replacing the state. If this command ends now, the cluster may still finish.");
    }
  }

  private synchronized void tellCount(int all) {
    if (System.nanoTime() - toldNanos > PROGRESS_INTERVAL.toNanos()) {
      toldNanos = System.nanoTime();
      progress.accept("%d of %d objects are done.".formatted(done.size(), all));
    }
  }

  /** The first few, since there may be millions. */
  static String some(List<String> objects) {
    String first =
        objects.stream().limit(MOST_NAMED).map(LiveRestore::printable).collect(joining(", "));
    return objects.size() <= MOST_NAMED
        ? first
        : "%s and %d more".formatted(first, objects.size() - MOST_NAMED);
  }

  /** A client chose the name, so it must not be able to start a line. */
  static String printable(String object) {
    return object.replaceAll("\\p{Cc}", "?");
  }
}
