package io.tenure.raft;

import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import io.tenure.kv.DiskException;
import io.tenure.kv.Folders;
import io.tenure.raft.election.RestartGate.Position;
import io.tenure.raft.election.Testimony;
import io.tenure.raft.log.LogSurvey;
import io.tenure.raft.log.PrecedingTerms;
import io.tenure.raft.log.SetAsideLog;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.RaftMessage.FormerEntries;
import io.tenure.wire.RaftMessage.FormerEntriesDeclined;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sound end of a log that a {@link Salvage} has set aside.
 *
 * <p>That log is useless to its own replica, which lacks what came before it. But if a quorum has
 * been emptied, it may have the only copy of the last writes, and a peer that is behind may have
 * all that came before them. So the replica sends its entries to such a peer. And once some voter's
 * log is as high as the former one, this replica has lost nothing, and no longer counts as emptied.
 *
 * <p>Where the log ended is noted in the name of an empty file, until the replica has caught up.
 * That file is set aside with the folder, so that no crash can part them, and the next start moves
 * it to the new one. {@code testing/models/moves.pml} and {@code testing/models/restart.pml} check
 * the rules. Only the raft loop calls this.
 */
final class FormerLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FormerLog.class);
  private static final Pattern MARKER = Pattern.compile("former-log-(\\d{1,18})-(\\d{1,18})");
  private static final int BATCH_BYTES = 1 << 20;
  private static final long SEND_AGAIN_NANOS = Duration.ofSeconds(5).toNanos();

  /**
   * When entries were last sent to a peer, and where its log ended then.
   *
   * @param retryIndex the entry after which to send next, if the peer's log stays as it is
   * @param searchedIndex the highest entry below the first guess after which it has sent, or -1
   * @param wasNew whether this offer has taken that search further
   */
  private record Sent(
      Position theirs,
      long nanos,
      long retryIndex,
      long searchedIndex,
      boolean wasNew,
      LendingOffers offers) {}

  private final ReplicaContext context;
  private final Map<ReplicaId, Sent> sent = new HashMap<>();
  private Optional<Position> end;
  private SetAsideLog log;
  private boolean isUnreadable;

  FormerLog(ReplicaContext context) throws IOException {
    this.context = context;
    Path damaged = ReplicaFolders.damaged(context.folder());
    Path meta = context.folder().resolve("meta");
    for (Position noted : endsNotedIn(damaged)) {
      Folders.rename(markerIn(damaged, noted), markerIn(meta, noted));
      Folders.sync(damaged);
    }
    this.end = endsNotedIn(meta).stream().findAny();
  }

  /**
   * Where a closed replica's log ends. Empty unless that is the last entry that it had
   * acknowledged, as far as its other files can tell.
   */
  static Optional<Position> endIfWhole(Path folder, LogSurvey log, long checkpointIndex) {
    long index = log.end().lastIndex();
    var end = new Position(log.end().termAt(index), index);
    boolean isWhole =
        !log.isEndInDoubt()
            && end.term() > 0
            && index >= Math.max(checkpointIndex, CommitMarkFile.indexIn(folder))
            && !new RefillMarker(folder, end).isEmptied();
    return isWhole ? Optional.of(end) : Optional.empty();
  }

  /** Leaves a note of just this end in the folder, or none. */
  static void noteIn(Path folder, Optional<Position> end) throws IOException {
    for (Position outdated : endsNotedIn(folder)) {
      Files.delete(markerIn(folder, outdated));
    }
    if (end.isPresent()) {
      Files.createFile(markerIn(folder, end.get()));
    }
    Folders.sync(folder);
  }

  Optional<Position> end() {
    return end;
  }

  /** Whether it is going through some peer's log for the first time, to find where they part. */
  boolean isSearching(long nowNanos) {
    return sent.values().stream()
        .anyMatch(it -> it.wasNew && nowNanos - it.nanos < SEND_AGAIN_NANOS);
  }

  /** The ends of the peers' logs that it cannot take any further. */
  Set<Position> unmetLogs() {
    return sent.values().stream()
        .filter(it -> isUnreadable || it.offers.haveAllFailed())
        .map(Sent::theirs)
        .collect(toSet());
  }

  void declinedBy(ReplicaId peer, FormerEntriesDeclined refusal) {
    Sent last = sent.get(peer);
    if (last != null && last.theirs.equals(Position.of(refusal.getLogEnd()))) {
      last.offers.declined(refusal.getPreviousIndex());
    }
  }

  /** Sends the peer the next entries that its log lacks, if the two logs meet. */
  void lendTo(ReplicaId peer, Testimony testimony, long nowNanos) {
    Position theirs = testimony.standing().log();
    Sent last = sent.get(peer);
    boolean isUnchanged = last != null && last.theirs.equals(theirs);
    boolean isOnItsWay = isUnchanged && nowNanos - last.nanos < SEND_AGAIN_NANOS;
    if (end.isEmpty() || theirs.compareTo(end.get()) >= 0 || isOnItsWay) {
      return;
    }
    LendingOffers offers = isUnchanged ? last.offers : new LendingOffers();
    if (isUnreadable) {
      sent.put(peer, new Sent(theirs, nowNanos, 0, -1, false, offers));
      return;
    }
    try {
      if (log == null) {
        log = open(ReplicaFolders.damaged(context.folder()));
      }
      // The peer's log may end with entries that a later leader has replaced.
      long guess = Math.min(theirs.index(), end.get().index());
      while (log.termAt(guess) > theirs.term()) {
        guess--;
      }
      // After several failed leaders the logs may part earlier than their terms show. So retries
      // go through all that the peer does not know to be committed, one batch at a time.
      long committedIndex = Math.max(testimony.committedIndex(), Math.max(1, log.firstIndex() - 1));
      long index = isUnchanged ? Math.min(guess, last.retryIndex) : guess;
      long lastSentIndex = sendAfter(index, peer, end.get());
      // The term before the log's first entry may be unknown, so that entry has a turn of its own.
      long nextIndex = index < log.firstIndex() ? log.firstIndex() : lastSentIndex;
      long retryIndex = index == guess ? committedIndex : nextIndex;
      long searchedIndex = isUnchanged ? last.searchedIndex : -1;
      boolean isNew = index < guess && index > searchedIndex;
      offers.made(index, lastSentIndex > index, Math.min(guess, retryIndex));
      sent.put(
          peer,
          new Sent(theirs, nowNanos, retryIndex, isNew ? index : searchedIndex, isNew, offers));
    } catch (IOException | DiskException e) {
      isUnreadable = true;
      LOG.warn(
          "Group {}: cannot read the log that was set aside: {}", context.group(), e.toString());
    }
  }

  /** Returns the index of the last entry that it has sent. */
  private long sendAfter(long index, ReplicaId peer, Position end) throws IOException {
    var previous = new Position(log.termToMatchAt(index), index);
    if (previous.term() == 0 || log.termAt(end.index()) != end.term()) {
      return index;
    }
    ByteString records = log.recordsAfter(index, BATCH_BYTES);
    FormerEntries.Builder entries =
        FormerEntries.newBuilder()
            .setPrevious(previous.toLogEnd())
            .setRecords(records)
            .setLogEnd(end.toLogEnd());
    context.send(peer.node(), RaftMessage.newBuilder().setFormerEntries(entries));
    return index + SetAsideLog.entriesIn(records, index).size();
  }

  /** The replica has caught up, or an operator has given its old disk up. */
  void forget() {
    if (end.isPresent()) {
      close();
      try {
        Path marker = markerIn(context.folder().resolve("meta"), end.get());
        Files.deleteIfExists(marker);
        Folders.sync(marker.getParent());
      } catch (IOException e) {
        throw DiskException.of(e);
      }
      end = Optional.empty();
    }
  }

  @Override
  public void close() {
    try {
      if (log != null) {
        log.close();
      }
    } catch (IOException e) {
      LOG.warn("Could not close a log: {}", e.toString());
    }
  }

  private static SetAsideLog open(Path folder) throws IOException {
    return SetAsideLog.open(folder.resolve("log"), new PrecedingTerms(folder.resolve("meta")));
  }

  private static Path markerIn(Path folder, Position end) {
    return folder.resolve("former-log-" + end.term() + "-" + end.index());
  }

  private static List<Position> endsNotedIn(Path folder) throws IOException {
    List<Path> files = Files.isDirectory(folder) ? Folders.list(folder) : List.of();
    return files.stream()
        .map(file -> MARKER.matcher(file.getFileName().toString()))
        .filter(Matcher::matches)
        .map(it -> new Position(Long.parseLong(it.group(1)), Long.parseLong(it.group(2))))
        .toList();
  }
}
