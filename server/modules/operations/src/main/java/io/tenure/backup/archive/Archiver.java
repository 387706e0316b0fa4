package io.tenure.backup.archive;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.backup.BackupException;
import io.tenure.cluster.Layout;
import io.tenure.store.shard.history.HistorySource;
import io.tenure.wire.Archives;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Generations;
import io.tenure.wire.Group;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The work of one shard's leader, for one term: one thread delivers the log, and another writes
 * bases, prunes and purges. The shard waits for neither.
 */
final class Archiver {
  private static final Logger log = LoggerFactory.getLogger(Archiver.class);

  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(1);
  private static final Duration POLL = Duration.ofMillis(100);

  /** A replica that has stopped says nothing more. If it only stood still, it gets another. */
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(10);

  /** The replica has not answered, which is no fault of the archive's. */
  static final class NoAnswer extends Exception {
    private static final long serialVersionUID = 1;
  }

  private record Failure(String why, long sinceNanos) {}

  private interface Job {
    void proceed() throws NoAnswer, BackupException, IOException, InterruptedException;
  }

  final HistorySource source;
  final ArchiveSettings settings;
  final LongAdder writtenBytes;
  final LogWriter logWriter;
  final BaseKeeper baseKeeper;
  final Purger purger;
  final String jurisdiction;
  private final Supplier<Layout> layout;
  private final Map<String, Failure> failures = new ConcurrentHashMap<>();
  private volatile long heardNanos = System.nanoTime();
  private volatile boolean hasEnded;

  Archiver(
      HistorySource source,
      ArchiveSettings settings,
      Supplier<Layout> layout,
      LongAdder writtenBytes) {
    this.source = source;
    this.settings = settings;
    this.layout = layout;
    this.writtenBytes = writtenBytes;
    this.jurisdiction = group().getJurisdiction();
    this.logWriter = new LogWriter(this);
    this.baseKeeper = new BaseKeeper(this);
    this.purger = new Purger(this);
  }

  /** The task runs once both threads have ended, and so can write nothing more. */
  void start(Runnable afterStop) {
    var running = new AtomicInteger(2);
    Runnable afterEach =
        () -> {
          if (running.decrementAndGet() == 0) {
            afterStop.run();
          }
        };
    run("log", logWriter::deliverIfDue, afterEach);
    run(
        "base",
        () -> {
          baseKeeper.lookIfDue();
          purger.proceed();
        },
        afterEach);
  }

  void heard() {
    heardNanos = System.nanoTime();
  }

  boolean hasEnded() {
    if (source.hasEnded() || System.nanoTime() - heardNanos > LONGEST_SILENCE.toNanos()) {
      hasEnded = true;
    }
    return hasEnded;
  }

  /** What went wrong last, unless it has gone well since. */
  Optional<String> failure() {
    return failures.values().stream().findFirst().map(Failure::why);
  }

  ClusterMap map() {
    return layout.get().map();
  }

  Group group() {
    return layout.get().group(source.shard());
  }

  boolean hasPlace() {
    return settings.placeOf(jurisdiction).isPresent();
  }

  Archive archive() throws BackupException {
    String flag = jurisdiction.isEmpty() ? "--archive" : "--archive-of " + jurisdiction + "=PLACE";
    Place place =
        settings
            .placeOf(jurisdiction)
            .orElseThrow(() -> new BackupException("the store that leads it lacks " + flag));
    return Archive.of(place.get(), map().getCluster());
  }

  ShardFiles files() throws BackupException {
    return archive().shard(source.shard());
  }

  /** Those of these groups that are shards, and have their history in the same place as this. */
  List<Integer> neighboursAmong(List<Group> groups) {

    return groups.stream()
        .filter(it -> it.getKind() == Group.Kind.SHARD && it.getJurisdiction().equals(jurisdiction))
        .map(Group::getId)
        .toList();
  }

  /** Retired shards have no leader, so the first of the living keeps their files in order. */
  boolean looksAfterRetired(ClusterMap map) {
    List<Group> founded = map.getGroupsList().stream().filter(Group::getFounded).toList();
    return map.getRetiredShardsCount() > 0
        && neighboursAmong(founded).stream().allMatch(it -> it >= source.shard());
  }

  /** Whether either thread has been failing for so long. */
  boolean hasFailedFor(Duration time) {
    return failures.values().stream()
        .anyMatch(it -> System.nanoTime() - it.sinceNanos() > time.toNanos());
  }

  <T> T await(CompletableFuture<T> answer) throws NoAnswer, InterruptedException {
    for (long waits = LONGEST_SILENCE.dividedBy(POLL); waits > 0 && !hasEnded(); waits--) {
      try {
        return answer.get(POLL.toMillis(), MILLISECONDS);
      } catch (TimeoutException _) {
        // The term may have ended meanwhile.
      } catch (ExecutionException e) {
        throw new IllegalStateException(e.getCause());
      }
    }
    if (answer.cancel(/* mayInterruptIfRunning= */ false)) {
      throw new NoAnswer();
    }
    return answer.join();
  }

  /** Waits for the shard or for the other thread. */
  void awaitThat(BooleanSupplier condition) throws NoAnswer, InterruptedException {
    for (long waits = LONGEST_SILENCE.dividedBy(POLL); !condition.getAsBoolean(); waits--) {
      if (waits == 0 || hasEnded()) {
        throw new NoAnswer();
      }
      Thread.sleep(POLL);
    }
  }

  private void run(String name, Job job, Runnable afterwards) {
    Thread.ofPlatform()
        .name("archive-" + name + "-" + source.shard())
        .daemon()
        .start(
            () -> {
              try {
                while (!hasEnded()) {
                  Thread.sleep(tryTo(name, job) ? POLL : PAUSE_AFTER_FAILURE);
                }
              } catch (InterruptedException _) {
                hasEnded = true;
              } finally {
                afterwards.run();
              }
            });
  }

  /** No trouble with the archive may stop the node, as one that left this thread would. */
  private boolean tryTo(String name, Job job) throws InterruptedException {
    try {
      if (isReady()) {
        job.proceed();
      }
      failures.remove(name);
      return true;
    } catch (NoAnswer _) {
      return true;
    } catch (BackupException | IOException | RuntimeException e) {
      String why = e instanceof BackupException ? e.getMessage() : e.toString();
      Failure before = failures.get(name);
      failures.put(
          name, new Failure(why, before == null ? System.nanoTime() : before.sinceNanos()));
      if (before == null) {
        log.warn("Shard {} cannot write its archive, and keeps trying: {}", source.shard(), why);
      }
      return false;
    }
  }

  /**
   * A base needs the cluster's generation and its secret, which a restore changes. And a purge
   * looks only into those places that the map names.
   */
  boolean isReady() {
    ClusterMap map = map();
    return !map.getCluster().isEmpty()
        && !Generations.awaitsRestore(map)
        && !map.getHidesIdSecret()
        && (Archives.isPlaced(map, jurisdiction) || !Archives.isBinding(map) || !hasPlace());
  }
}
