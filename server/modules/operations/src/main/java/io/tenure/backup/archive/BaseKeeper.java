package io.tenure.backup.archive;

import com.google.protobuf.ByteString;
import io.tenure.backup.BackupException;
import io.tenure.backup.ChunkWriter;
import io.tenure.backup.Manifest;
import io.tenure.backup.Manifest.Source;
import io.tenure.backup.Throttle;
import io.tenure.backup.archive.Archiver.NoAnswer;
import io.tenure.backup.archive.LogWriter.Delivered;
import io.tenure.backup.archive.ShardFiles.Chain;
import io.tenure.backup.storage.BackupStorage;
import io.tenure.store.shard.history.HistorySource;
import io.tenure.wire.BaseHeader;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.ExportPage;
import io.tenure.wire.ShardState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Sees to it that a shard's present can be rebuilt from the archive, and at a bounded cost. It goes
 * by the files that are there, and not by what was written. So it closes a gap in the same way
 * whether the shard has dropped changes or somebody has deleted files.
 */
final class BaseKeeper {
  private static final Duration INTERVAL = Duration.ofSeconds(30);

  /** It spends at most this part of its time on listing. */
  private static final int REST_PER_LISTING = 50;

  /** A new base is due once the log is so many times as large, and at least so large. */
  private static final int LOG_PER_BASE = 8;

  private static final long LEAST_LOG_BYTES = 32 << 20;

  /** A reader's request for a file costs about as much as so many bytes. */
  private static final long LEAST_FILE_BYTES = 512 << 10;

  /** History goes a base at a time, so it outlives its setting by up to this part of that. */
  private static final int BASES_PER_KEPT_TIME = 4;

  private static final double READ_BYTES_PER_SECOND = 32 << 20;

  /** The changes from one time to another are lost. The second is 0 while that goes on. */
  record Gap(long from, long to) {}

  private final Archiver archiver;
  private final HistorySource source;
  private long lookedSince;
  private long dueNanos;
  private volatile Gap latestGap;
  private volatile long droppedAfter = -1;
  private volatile long newestBaseTime;

  /** When it found that the present cannot be rebuilt, or null if it can. */
  private volatile Long brokenNanos;

  BaseKeeper(Archiver archiver) {
    this.archiver = archiver;
    this.source = archiver.source;
  }

  Optional<Gap> latestGap() {
    long dropped = droppedAfter;
    return dropped >= newestBaseTime
        ? Optional.of(new Gap(dropped, 0))
        : Optional.ofNullable(latestGap);
  }

  /** The shard is about to forget this, and the gap lasts until the next base. */
  void noteChangesDroppedAfter(long time) {
    droppedAfter = time;
  }

  /** For how long it has known that the present needs a base which is not there. */
  Duration timeWithoutBase() {
    Long since = brokenNanos;
    return since == null ? Duration.ZERO : Duration.ofNanos(System.nanoTime() - since);
  }

  void lookIfDue() throws NoAnswer, BackupException, IOException, InterruptedException {
    Delivered delivered = archiver.logWriter.delivered().orElse(null);
    long startNanos = System.nanoTime();
    if (delivered == null || (delivered.since() == lookedSince && startNanos - dueNanos < 0)) {
      return;
    }
    archiver.logWriter.doubtRoster();
    ShardFiles files = archiver.files();
    List<Base> bases = new ArrayList<>(files.bases());
    if (bases.isEmpty() && delivered.isFromBirth()) {
      bases.add(writeEmptyBase(files, new Base(delivered.term(), delivered.since())));
    }
    long end = delivered.end().getTime();
    Optional<Chain> log =
        bases.isEmpty()
            ? Optional.empty()
            : Optional.of(
                files.chain(OptionalLong.of(bases.getLast().term()), bases.getLast().time(), end));
    long listingNanos = System.nanoTime() - startNanos;
    boolean isBroken =
        log.isEmpty() || log.get().end() < end || bases.getLast().term() != delivered.term();
    if (!bases.isEmpty() && !files.hasAllOf(bases.getLast())) {
      isBroken = true;
      noteBreak(files, Optional.of(bases.getLast().time()));
    } else if (isBroken) {
      noteBreak(files, log.map(Chain::end));
    }
    if (isBroken || isOutgrown(files, bases.getLast(), log.get(), end)) {
      bases.add(writeBase(files));
    }
    brokenNanos = null;
    latestGap =
        files.gaps().stream()
            .reduce((_, later) -> later)
            .map(it -> gapFrom(it, bases))
            .orElse(null);
    newestBaseTime = bases.getLast().time();
    new Pruning(archiver, Math.min(end, Times.now()) - archiver.settings.keep().toNanos())
        .run(files, bases);
    Duration interval = Collections.min(List.of(INTERVAL, longestBaseAge()));
    lookedSince = delivered.since();
    dueNanos = System.nanoTime() + Math.max(interval.toNanos(), REST_PER_LISTING * listingNanos);
  }

  private static Gap gapFrom(long from, List<Base> bases) {
    return new Gap(
        from, bases.stream().map(Base::time).filter(it -> it > from).findFirst().orElse(0L));
  }

  private void noteBreak(ShardFiles files, Optional<Long> from) throws IOException {
    brokenNanos = brokenNanos != null ? brokenNanos : System.nanoTime();
    if (from.isPresent()) {
      latestGap = new Gap(from.get(), 0);
      files.storage.write(ShardFiles.GAPS + Times.inName(from.get()), new byte[0]);
    }
  }

  private Duration longestBaseAge() {
    return archiver.settings.keep().dividedBy(BASES_PER_KEPT_TIME);
  }

  private boolean isOutgrown(ShardFiles files, Base base, Chain log, long end) throws IOException {
    if (end - base.time() > longestBaseAge().toNanos()
        && source.latest().getLastChange() > base.time()) {
      return true;
    }
    long logBytes =
        log.segments().stream().mapToLong(it -> Math.max(it.bytes(), LEAST_FILE_BYTES)).sum();
    return logBytes > LEAST_LOG_BYTES
        && logBytes
            > LOG_PER_BASE
                * files.storage.listAll(Base.ROWS + base.id() + "/").stream()
                    .mapToLong(BackupStorage.Listed::bytes)
                    .sum();
  }

  /** A shard whose log is there from its first entry needs no copy. */
  private Base writeEmptyBase(ShardFiles files, Base base) throws IOException {
    var nothing = new ChunkWriter.Written(sourceOf(base, 0), List.of());
    return writeHeader(files, base, ShardState.getDefaultInstance(), nothing);
  }

  private Source sourceOf(Base base, long logIndex) {
    return Source.of(archiver.group(), archiver.map(), logIndex, base.term());
  }

  Base writeBase(ShardFiles files)
      throws NoAnswer, BackupException, IOException, InterruptedException {
    try (HistorySource.Base shard = archiver.await(source.takeBase()).orElseThrow(NoAnswer::new)) {
      if (shard.history.getFullSince() != 0) {
        // No log would go on from it.
        throw new NoAnswer();
      }
      var base = new Base(shard.history.getRoundedTerm(), shard.history.getLast().getTime());
      archiver.logWriter.cutAfter(base.time());
      var throttle = new Throttle(READ_BYTES_PER_SECOND);
      var writer = new ChunkWriter(files.storage.within(Base.ROWS), base.id());
      try {
        ChunkWriter.Written rows =
            writer.write(
                sourceOf(base, shard.logIndex),
                1,
                ChunkWriter.following(from -> read(shard, from, throttle)));
        rows.source().chunks().forEach(chunk -> archiver.writtenBytes.add(chunk.bytes()));
        return writeHeader(files, base, shard.state, rows);
      } catch (BackupException e) {
        writer.deleteWritten(e);
        throw e;
      }
    }
  }

  private ExportPage read(HistorySource.Base shard, ByteString from, Throttle throttle)
      throws BackupException, InterruptedException {
    try {
      ExportPage page = archiver.await(shard.read(from)).orElseThrow(NoAnswer::new);
      throttle.take(page.getSerializedSize());
      return page;
    } catch (NoAnswer _) {
      throw new BackupException("the replica has stopped leading while its base was written");
    }
  }

  private Base writeHeader(ShardFiles files, Base base, ShardState state, ChunkWriter.Written rows)
      throws IOException {
    ClusterMap map = archiver.map();
    Manifest manifest =
        Manifest.of(
            map, map.getIdSecret(), base.id(), Times.instant(base.time()), List.of(rows.source()));
    BaseHeader.Builder header =
        BaseHeader.newBuilder()
            .setManifest(ByteString.copyFrom(manifest.encode()))
            .setState(state)
            .setKnown(archiver.logWriter.known())
            .addAllEnds(rows.ends());
    files.storage.write(base.name(), Sealed.of(header.build()));
    return base;
  }
}
