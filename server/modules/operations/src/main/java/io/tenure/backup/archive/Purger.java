package io.tenure.backup.archive;

import io.tenure.backup.BackupException;
import io.tenure.backup.archive.Archiver.NoAnswer;
import io.tenure.store.shard.history.HistorySource;
import io.tenure.wire.ArchiveReport.Writer;
import io.tenure.wire.Archives;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.HistoryPosition;
import io.tenure.wire.Jurisdictions;
import io.tenure.wire.Purge;
import io.tenure.wire.PurgeState;
import io.tenure.wire.RemovedHistory;
import java.io.IOException;
import java.time.Duration;

/**
 * Takes the objects of the map's purges out of a shard's files, and out of retired shards'.
 *
 * <p>The shard gets a new base, and all that is older is scrubbed. Every step may be repeated, by
 * this leader or by the next. A pass <em>settles</em> its purges only if every earlier leader had
 * stopped writing before it began. While a store is silent that is not known, so one pass is made
 * at once, and another later.
 */
final class Purger {
  /** Living stores answer sooner than this, which saves the second pass. */
  private static final Duration PATIENCE_WITH_STORES = Duration.ofSeconds(5);

  private final Archiver archiver;
  private final HistorySource source;
  private volatile long purgedRound;
  private volatile Writer progress;

  /** Since when a pass has been due. Null if none is. */
  private Long dueNanos;

  Purger(Archiver archiver) {
    this.archiver = archiver;
    this.source = archiver.source;
    this.progress = Writer.newBuilder().setShard(source.shard()).setTerm(source.term()).build();
  }

  /** A pass has been made for the purges up to this one, and none of their changes wait. */
  long purgedRound() {
    return purgedRound;
  }

  Writer progress() {
    return progress;
  }

  void proceed() throws NoAnswer, BackupException, IOException, InterruptedException {
    PurgeState state = source.purges();
    ClusterMap map = archiver.map();
    long round = state.getRound();
    if (map.getPurgeRound() < round) {
      return;
    }
    noteRetiredShards(map);
    boolean canSettle = Archives.isPlaced(map, archiver.jurisdiction);
    boolean settles = canSettle && Archives.isSoleWriter(map, source.shard(), source.term());
    long done =
        settles ? progress.getSettledRound() : Math.max(purgedRound, state.getArchivedRound());
    if (round <= done) {
      return;
    }
    RemovedHistory mark = markOf(map, done, round);
    if (mark.getSerializedSize() > 0) {
      dueNanos = dueNanos != null ? dueNanos : System.nanoTime();
      if (canSettle && !settles && System.nanoTime() - dueNanos < PATIENCE_WITH_STORES.toNanos()) {
        return;
      }
      pass(map, mark);
    }
    dueNanos = null;
    purgedRound = round;
    if (settles) {
      progress = progress.toBuilder().setSettledRound(round).build();
    }
  }

  /** A shard that has retired meanwhile may not have finished its own pass. */
  private void noteRetiredShards(ClusterMap map) {
    if (progress.getRetiredShards() != map.getRetiredShardsCount()) {
      progress =
          progress.toBuilder()
              .setRetiredShards(map.getRetiredShardsCount())
              .setSettledRound(archiver.looksAfterRetired(map) ? 0 : progress.getSettledRound())
              .build();
    }
  }

  /** A jurisdiction's own shards keep the objects that have come in. */
  private RemovedHistory markOf(ClusterMap map, long afterRound, long lastRound) {
    RemovedHistory.Builder mark = RemovedHistory.newBuilder();
    for (Purge purge : map.getPurgesList()) {
      if (purge.getRound() > afterRound && purge.getRound() <= lastRound) {
        mark.addAllErased(purge.getObjectsList()).addAllErasures(purge.getErasuresList());
        Jurisdictions.in(map)
            .named(purge.getJurisdiction())
            .filter(_ -> archiver.jurisdiction.isEmpty())
            .ifPresent(it -> mark.addPrefixes(it.getPrefix()));
      }
    }
    return mark.build();
  }

  private void pass(ClusterMap map, RemovedHistory mark)
      throws NoAnswer, BackupException, IOException, InterruptedException {
    HistoryPosition end = archiver.await(source.confirm()).state().getLast();
    if (!archiver.hasPlace()
        && Archives.isBinding(map)
        && !Archives.isPlaced(map, archiver.jurisdiction)) {
      // There are no files, and the changes that wait for a place are given up.
      source.archived(end);
      awaitArchived(end);
      return;
    }
    Archive archive = archiver.archive();
    awaitArchived(end);
    ShardFiles own = archive.shard(source.shard());
    var rewriter = new Rewriter(archiver, own);
    Removals removals = rewriter.mark(mark, () -> archiver.baseKeeper.writeBase(own).time());
    if (!removals.isEmpty()) {
      archiver.logWriter.cutAfter(removals.end());
      archiver.awaitThat(() -> archiver.logWriter.hasClosedFilesUpTo(removals.end()));
    }
    rewriter.scrub(removals);
    if (archiver.looksAfterRetired(map)) {
      for (int shard : archiver.neighboursAmong(map.getRetiredShardsList())) {
        var retired = new Rewriter(archiver, archive.shard(shard));
        retired.scrub(retired.mark(mark, () -> Math.max(end.getTime(), retired.timeAfterAll())));
      }
    }
    // So no later leader has written meanwhile either.
    var _ = archiver.await(source.confirm());
  }

  private void awaitArchived(HistoryPosition end) throws NoAnswer, InterruptedException {
    archiver.awaitThat(() -> source.latest().getArchived().getTime() >= end.getTime());
  }
}
