package io.tenure.backup.archive;

import io.tenure.backup.archive.BaseKeeper.Gap;
import io.tenure.cluster.Layout;
import io.tenure.store.shard.history.HistorySink;
import io.tenure.store.shard.history.HistorySource;
import io.tenure.wire.ArchiveReport;
import io.tenure.wire.Archives;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.HistoryState;
import io.tenure.wire.Jurisdictions;
import io.tenure.wire.Vitals;
import io.tenure.wire.WriterFence;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Runs an {@link Archiver} for each shard that a store leads, and says how they are doing. */
public final class Archivers implements HistorySink {
  private static final Duration PROMISED_LAG = Duration.ofSeconds(10);
  private static final Duration GAP_IS_TOLD_FOR = Duration.ofDays(1);
  private static final int LONGEST_REASON = 300;

  private final ArchiveSettings settings;
  private final Supplier<Layout> layout;
  private final Map<Integer, Archiver> byShard = new ConcurrentHashMap<>();

  /** Also those that have ended, for as long as one of their threads may still write. */
  private final Set<Archiver> unstopped = ConcurrentHashMap.newKeySet();

  private final LongAdder writtenBytes = new LongAdder();

  public Archivers(ArchiveSettings settings, Supplier<Layout> layout) {
    this.settings = settings;
    this.layout = layout;
  }

  @Override
  public long steadyNanos() {
    return System.nanoTime();
  }

  @Override
  public long wallNanos() {
    return Times.now();
  }

  @Override
  public long mostBytes() {
    return settings.mostWaitingBytes();
  }

  @Override
  public boolean keeps(int shard) {
    Layout now = layout.get();
    String jurisdiction = now.group(shard).getJurisdiction();
    return Archives.keeps(now.map(), jurisdiction) || settings.placeOf(jurisdiction).isPresent();
  }

  /** A term has one archiver at a time, since a {@link WriterFence} goes by terms. */
  @Override
  public void leads(HistorySource source) {
    Archiver running = byShard.get(source.shard());
    if (running != null && running.source.equals(source) && !running.hasEnded()) {
      running.heard();
    } else if (unstopped.stream()
        .noneMatch(
            it -> it.source.shard() == source.shard() && it.source.term() == source.term())) {
      var archiver = new Archiver(source, settings, layout, writtenBytes);
      unstopped.add(archiver);
      byShard.put(source.shard(), archiver);
      archiver.start(() -> unstopped.remove(archiver));
    }
  }

  @Override
  public long purgedRound(int shard) {
    Archiver running = byShard.get(shard);
    return running == null ? 0 : running.purger.purgedRound();
  }

  private Stream<Archiver> running() {
    byShard.values().removeIf(Archiver::hasEnded);
    return byShard.values().stream()
        .filter(Archiver::isReady)
        .sorted(Comparator.comparingInt(it -> it.source.shard()));
  }

  /**
   * For a store that is about to stop, perhaps with all others. From now on changes are delivered
   * as they come. The result says whether all that the shards have now has been.
   */
  public BooleanSupplier hurry() {
    List<BooleanSupplier> deliveries = running().map(it -> it.logWriter.hurry()).toList();
    return () -> deliveries.stream().allMatch(BooleanSupplier::getAsBoolean);
  }

  boolean haveStopped() {
    return unstopped.isEmpty();
  }

  public double longestLagSeconds() {
    return running().mapToLong(it -> it.logWriter.lag().toMillis()).max().orElse(0) / 1000.0;
  }

  /** Of the fullest shard, from 0 to about 1. */
  public double waitingShare() {
    return running().mapToLong(Archivers::waitingBytes).max().orElse(0) / (double) mostBytes();
  }

  public long shardsInGap() {
    return running().filter(Archivers::isInGap).count();
  }

  private static boolean isInGap(Archiver archiver) {
    return gapOf(archiver).filter(gap -> gap.to() == 0).isPresent();
  }

  public long writtenBytes() {
    return writtenBytes.sum();
  }

  private static long waitingBytes(Archiver archiver) {
    HistoryState state = archiver.source.latest();
    return state.getLast().getBytes() - state.getArchived().getBytes();
  }

  private static Optional<Gap> gapOf(Archiver archiver) {
    long fullSince = archiver.source.latest().getFullSince();
    return fullSince != 0 ? Optional.of(new Gap(fullSince, 0)) : archiver.baseKeeper.latestGap();
  }

  /** What the store has to report, with at most one sentence for each shard. */
  public Vitals vitals() {
    Layout now = layout.get();
    ArchiveReport.Builder report =
        ArchiveReport.newBuilder().setPassedFence(passedFence(now.map()));
    for (String name : now.jurisdictions().namesWithNone()) {
      if (settings.placeOf(name).isPresent()) {
        report.addPlaced(name);
      } else if (settings.declines(name)) {
        report.addDeclined(name);
      }
    }
    Vitals.Builder vitals = Vitals.newBuilder();
    for (Archiver archiver : running().toList()) {
      report.addWriters(
          archiver.purger.progress().toBuilder().addAllPlaceMarks(archiver.logWriter.placeMarks()));
      if (archiver.hasFailedFor(PROMISED_LAG)) {
        report.addPurgeObstacles(
            "The archive of shard %d cannot be purged.%s"
                .formatted(archiver.source.shard(), reasonOf(archiver)));
      }
      troubleOf(archiver)
          .ifPresent(isInGap(archiver) ? report::addFailures : vitals::addArchiveTroubles);
    }
    return vitals
        .setHasArchive(settings.placeOf(Jurisdictions.NONE).isPresent())
        .setArchive(report)
        .build();
  }

  /**
   * A deposed leader may yet start an archiver after this. That one writes nothing, since it first
   * has to get an entry committed.
   */
  private long passedFence(ClusterMap map) {
    WriterFence fence = map.getArchive().getFence();
    return unstopped.stream().anyMatch(it -> isBehind(fence, it.source, map))
        ? 0
        : fence.getNumber();
  }

  private static boolean isBehind(WriterFence fence, HistorySource source, ClusterMap map) {
    return source.term() < fence.getTermsOrDefault(source.shard(), 0)
        || map.getRetiredShardsList().stream().anyMatch(it -> it.getId() == source.shard());
  }

  private Optional<String> troubleOf(Archiver archiver) {
    String start = "The archive of shard " + archiver.source.shard();
    String reason = reasonOf(archiver);
    Optional<Gap> gap = gapOf(archiver);
    Duration lag = archiver.logWriter.lag();
    if (gap.isPresent() && gap.get().to() == 0) {
      return Optional.of(
          "%s has a gap since %s. No later moment can be restored until it has a new base, which is written as soon as its place allows.%s"
              .formatted(start, Times.instant(gap.get().from()), reason));
    } else if (lag.compareTo(PROMISED_LAG) > 0) {
      return Optional.of(
          "%s is %d s behind. Its stores keep %.1f MiB of changes for it, and drop those beyond %.1f MiB.%s"
              .formatted(
                  start, lag.toSeconds(), mib(waitingBytes(archiver)), mib(mostBytes()), reason));
    } else if (archiver.baseKeeper.timeWithoutBase().compareTo(PROMISED_LAG) > 0) {
      return Optional.of(
          "%s has no base yet, so no moment can be restored.%s".formatted(start, reason));
    } else if (archiver.hasFailedFor(PROMISED_LAG)) {
      return Optional.of(
          "%s cannot be given a new base, pruned or purged.%s".formatted(start, reason));
    } else if (archiver.logWriter.ahead().compareTo(PROMISED_LAG) > 0) {
      return Optional.of(
          "%s dates changes %d s late, since some clocks are or were so far ahead."
              .formatted(start, archiver.logWriter.ahead().toSeconds()));
    }
    return gap.filter(it -> Times.now() - it.to() < GAP_IS_TOLD_FOR.toNanos())
        .map(
            it ->
                "%s has a gap from %s to %s, in which no moment can be restored."
                    .formatted(start, Times.instant(it.from()), Times.instant(it.to())));
  }

  private static String reasonOf(Archiver archiver) {
    return archiver
        .failure()
        .map(it -> it.replaceAll("\\p{Cntrl}", " "))
        .map(
            it ->
                " The last failure: %s."
                    .formatted(it.substring(0, Math.min(it.length(), LONGEST_REASON))))
        .orElse("");
  }

  private static double mib(long bytes) {
    return bytes / (double) (1 << 20);
  }
}
