package io.tenure.backup.archive;

import io.tenure.backup.BackupException;
import io.tenure.backup.archive.Archiver.NoAnswer;
import io.tenure.backup.storage.BackupStorage;
import io.tenure.store.shard.history.HistorySource;
import io.tenure.store.shard.history.HistorySource.Present;
import io.tenure.store.shard.history.HistorySource.Slice;
import io.tenure.wire.Change;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.HistoryPosition;
import io.tenure.wire.HistoryState;
import io.tenure.wire.KnownShards;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Delivers a shard's changes to the archive, and then lets the shard drop them.
 *
 * <p>A quiet shard would leave a tiny file every few seconds. So while the newest file is small,
 * the next one repeats it and takes its place. That also shows how far an idle shard has got.
 */
final class LogWriter {
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  // Both are before compression.
  private static final int FILE_BYTES = 4 << 20;
  private static final int MOST_REPEATED_BYTES = 128 << 10;

  /** The archive has all that the shard has kept from one time up to a position. */
  record Delivered(long since, boolean isFromBirth, long term, HistoryPosition end) {}

  private final Archiver archiver;
  private final HistorySource source;

  /** The newest file, if the next is to repeat it. */
  private Segment open;

  private List<Change> openChanges = List.of();

  /** Each stays for one more round, so that a reader who is listing the files sees one of them. */
  private final Queue<Segment> replaced = new ArrayDeque<>();

  private Roster roster;
  private long rosterVersion;
  private long dueNanos = System.nanoTime();
  private volatile KnownShards known = KnownShards.getDefaultInstance();
  private volatile List<Long> placeMarks = List.of();
  private volatile Delivered delivered;
  private volatile boolean isHurried;
  private volatile long caughtUpNanos = System.nanoTime();
  private volatile long aheadNanos;
  private volatile long cutAfter;
  private volatile long openFrom = Long.MAX_VALUE;
  private volatile boolean doubtsRoster;

  LogWriter(Archiver archiver) {
    this.archiver = archiver;
    this.source = archiver.source;
  }

  /** Empty until it has delivered anything. */
  Optional<Delivered> delivered() {
    return Optional.ofNullable(delivered);
  }

  /** What it has last found or noted in the roster. */
  KnownShards known() {
    return known;
  }

  List<Long> placeMarks() {
    return placeMarks;
  }

  /**
   * Delivers without waiting for the interval. The result says whether it has done so, or failed.
   */
  BooleanSupplier hurry() {
    long nowNanos = System.nanoTime();
    isHurried = true;
    return () -> caughtUpNanos - nowNanos > 0 || source.isFailing() || source.hasEnded();
  }

  /** For how long the oldest change that the archive lacks may have waited for this leader. */
  Duration lag() {
    return Duration.ofNanos(System.nanoTime() - caughtUpNanos);
  }

  Duration ahead() {
    return Duration.ofNanos(aheadNanos);
  }

  /** No file that begins before this time is repeated any more, so that it can be pruned. */
  void cutAfter(long time) {
    cutAfter = Math.max(cutAfter, time);
  }

  /** Whether it will write no change up to this time again. It must have been cut there. */
  boolean hasClosedFilesUpTo(long time) {
    return delivered != null && delivered.end().getTime() > time && openFrom >= time;
  }

  /** The roster is read again, in case somebody has emptied the place. */
  void doubtRoster() {
    doubtsRoster = true;
  }

  void deliverIfDue() throws NoAnswer, BackupException, IOException, InterruptedException {
    long startNanos = System.nanoTime();
    HistoryState known = source.latest();
    if (startNanos - dueNanos < 0
        && !isHurried
        && !source.isAwaited()
        && known.getLast().getBytes() - positionIn(known).getBytes() < dueBytes()) {
      return;
    }
    int wereReplaced = replaced.size();
    try {
      deliver();
    } catch (BackupException | IOException e) {
      source.setFailing(true);
      throw e;
    }
    caughtUpNanos = startNanos;
    dueNanos = startNanos + INTERVAL.toNanos();
    deleteReplaced(wereReplaced);
  }

  /** It is well below what makes the shard slow its writes. */
  private long dueBytes() {
    return Math.clamp(archiver.settings.mostWaitingBytes() / 8, 1, FILE_BYTES);
  }

  private void deliver() throws NoAnswer, BackupException, IOException, InterruptedException {
    Present present = archiver.await(source.confirm());
    HistoryState state = present.state();
    aheadNanos = present.aheadNanos();
    if (state.getFullSince() != 0) {
      archiver.baseKeeper.noteChangesDroppedAfter(state.getFullSince());
    }
    noteShards(state);
    HistoryPosition position = positionIn(state);
    do {
      Slice slice =
          archiver.await(source.read(position, state, FILE_BYTES)).orElseThrow(NoAnswer::new).get();
      if (slice.end().getTime() > position.getTime()) {
        boolean isLast = slice.end().getTime() == state.getLast().getTime();
        write(state.getRoundedTerm(), position.getTime(), slice, isLast && present.keepsNoShares());
        position = slice.end();
      }
      delivered =
          new Delivered(
              state.getSince(),
              state.getSince() == state.getBorn(),
              state.getRoundedTerm(),
              position);
      source.setFailing(false);
      source.archived(position);
    } while (position.getRow() < state.getLast().getRow());
  }

  /** This comes last, so that a place which refuses to delete still gets every change. */
  private void deleteReplaced(int count) throws BackupException, IOException {
    for (int i = 0; i < count; i++) {
      archiver.files().storage.delete(replaced.element().name());
      replaced.remove();
    }
  }

  /** The shard may not have heard yet of all that has been delivered. */
  private HistoryPosition positionIn(HistoryState state) {
    return delivered != null && delivered.end().getTime() > state.getArchived().getTime()
        ? delivered.end()
        : state.getArchived();
  }

  private void write(long term, long from, Slice slice, boolean keepsNoShares)
      throws BackupException, IOException {
    ShardFiles files = archiver.files();
    boolean repeats =
        open != null && open.to() == from && open.term() == term && open.from() >= cutAfter;
    var segment = new Segment(term, repeats ? open.from() : from, slice.end().getTime(), 0);
    List<Change> changes = new ArrayList<>(repeats ? openChanges : List.of());
    changes.addAll(slice.changes());
    ClusterMap map = archiver.map();
    // The required format rises first, so it covers changes that are newer than this map.
    int format = Math.max(map.getFormat(), map.getRequiredFormat());
    var file = new SegmentFile(format, changes, keepsNoShares, known);
    archiver.writtenBytes.add(files.write(segment, file));
    if (repeats) {
      replaced.add(open);
    }
    open = file.bytes() < MOST_REPEATED_BYTES ? segment : null;
    openChanges = open == null ? List.of() : changes;
    openFrom = open == null ? Long.MAX_VALUE : open.from();
  }

  private void noteShards(HistoryState state) throws BackupException, IOException {
    ClusterMap map = archiver.map();
    if (roster != null && map.getVersion() == rosterVersion && !doubtsRoster) {
      return;
    }
    doubtsRoster = false;
    BackupStorage storage = archiver.archive().storage;
    roster = null;
    Roster noted = Roster.markedIn(storage);
    placeMarks = List.copyOf(noted.marks());
    if (state.getBorn() != 0) {
      noted.noteBirth(storage, source.shard(), state.getBorn());
    }
    for (Group group : map.getGroupsList()) {
      if (group.getKind() == Group.Kind.SHARD
          && (group.getFounded() || group.getId() == source.shard())) {
        note(group, map, noted, storage);
      }
    }
    for (int shard : archiver.neighboursAmong(map.getRetiredShardsList())) {
      noted.noteRetirement(storage, shard, Math.max(state.getLast().getTime(), Times.now()));
    }
    known = noted.known();
    roster = noted;
    rosterVersion = map.getVersion();
  }

  private void note(Group shard, ClusterMap map, Roster noted, BackupStorage storage)
      throws IOException {
    String jurisdiction = shard.getJurisdiction();
    if (jurisdiction.equals(archiver.jurisdiction)) {
      if (shard.getMadeTime() != 0) {
        noted.noteMaking(storage, shard.getId(), shard.getMadeTime());
      }
      noted.noteShard(storage, shard.getId());
    } else if (!noted.elsewhere().contains(jurisdiction)) {
      long declared =
          Stream.concat(map.getGroupsList().stream(), map.getRetiredShardsList().stream())
              .filter(it -> it.getJurisdiction().equals(jurisdiction))
              .mapToLong(Group::getMadeTime)
              .min()
              .orElseThrow();
      if (declared != 0 && !jurisdiction.isEmpty()) {
        noted.noteDeclaration(storage, jurisdiction, declared);
      }
      noted.noteElsewhere(storage, jurisdiction);
    }
  }
}
