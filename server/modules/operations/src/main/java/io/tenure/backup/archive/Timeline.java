package io.tenure.backup.archive;

import io.tenure.backup.BackupException;
import io.tenure.backup.Selection;
import io.tenure.backup.archive.ShardFiles.Chain;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Says which moments one shard's files reach. A restore, the search for the latest moment and the
 * check of an archive all ask here, so they agree.
 */
final class Timeline {
  /** What holds for a time, and for each one before it back to {@link #from}. */
  sealed interface Stretch {
    long from();
  }

  record Present(Base base, List<Segment> log) implements Stretch {
    @Override
    public long from() {
      return base.time();
    }
  }

  /** The shard had not been made yet, or had retired. */
  record Absent(long from) implements Stretch {}

  record Lacking(long from, Cause cause, BackupException why) implements Stretch {}

  enum Cause {
    /** No later file has been delivered, so waiting may help. */
    UNDELIVERED,
    /** The history begins later, or has a gap that was recorded. */
    NOT_KEPT,
    /** Files that should be there are not. */
    DAMAGE
  }

  static final long EVER = Long.MIN_VALUE;

  final ShardFiles files;
  private final Roster roster;
  private final List<Base> bases;

  Timeline(ShardFiles files, Roster roster) throws IOException {
    this.files = files;
    this.roster = roster;
    this.bases = files.bases();
  }

  Stretch at(long time) throws BackupException, IOException {
    int shard = files.shard;
    if (roster.isUnbornAt(shard, time)) {
      return new Absent(EVER);
    } else if (roster.isRetiredAt(shard, time)) {
      return new Absent(roster.retired().get(shard));
    }
    Optional<Base> base = bases.reversed().stream().filter(it -> it.time() <= time).findFirst();
    if (base.isEmpty()) {
      return beforeAllBases(time);
    }
    Chain log = files.chain(OptionalLong.of(base.get().term()), base.get().time(), time);
    return log.end() >= time ? new Present(base.get(), log.segments()) : after(log, time);
  }

  /** A shard that has noted its birth has had its place, so its files may have been deleted. */
  private Stretch beforeAllBases(long time) {
    int shard = files.shard;
    long birth = roster.birthOf(shard).orElse(EVER);
    if (bases.isEmpty()) {
      return new Lacking(
          roster.born().containsKey(shard) ? EVER : birth,
          Cause.UNDELIVERED,
          BackupException.outsideHistory(
              "the archive has no base of shard %d yet".formatted(shard)));
    }
    return new Lacking(
        birth,
        Cause.NOT_KEPT,
        BackupException.outsideHistory(
            "%s is before the archive's history: that of shard %d begins at %s"
                .formatted(Times.instant(time), shard, Times.instant(bases.getFirst().time()))));
  }

  /** A base is written before the log has reached it, so a later base alone shows no hole. */
  private Stretch after(Chain log, long time) throws BackupException, IOException {
    long from = log.end() + 1;
    Optional<Long> nextBase = bases.stream().map(Base::time).filter(it -> it > time).findFirst();
    long to = nextBase.orElse(Math.max(log.end(), log.resumes().orElse(log.end())));
    boolean isGap = files.hasGapBetween(log.end(), to);
    if (log.resumes().isPresent() || (nextBase.isPresent() && isGap)) {
      return new Lacking(from, isGap ? Cause.NOT_KEPT : Cause.DAMAGE, files.holeAt(log.end(), to));
    } else if (roster.retired().containsKey(files.shard)
        && !log.segments().isEmpty()
        && files.read(log.segments().getLast(), Selection.NOTHING).keepsNoShares()) {
      return new Absent(from);
    }
    return new Lacking(
        from,
        Cause.UNDELIVERED,
        BackupException.outsideHistory(
            "%s is after the archive's history: that of shard %d ends at %s"
                .formatted(Times.instant(time), files.shard, Times.instant(log.end()))));
  }
}
