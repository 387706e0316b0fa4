package io.tenure.raft;

import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import io.tenure.kv.DiskException;
import io.tenure.kv.Folders;
import io.tenure.raft.core.Position;
import io.tenure.raft.election.Testimony;
import io.tenure.raft.log.LogSurvey;
import io.tenure.raft.log.PrecedingTerms;
import io.tenure.raft.log.SetAsideLog;
import io.tenure.raft.log.Stretch;
import io.tenure.wire.RaftMessage.FormerEntries;
import io.tenure.wire.RaftMessage.FormerEntriesDeclined;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sound entries of a log that a {@link Salvage} has set aside.
 *
 * <p>That log is useless to its own replica, which lacks what came before it. But if a quorum has
 * been emptied, it may have the only copy of the last writes, and a peer that is behind may have
 * all that came before them. So the replica sends its entries to such a peer. And once some voter's
 * log is as high as a whole former one, this replica has lost nothing, and no longer counts as
 * emptied.
 *
 * <p>Damage may have cut the log into stretches. Each was the end of this replica's log at one
 * time, so each is lent as a log of its own. The replica itself can take one, once a peer has lent
 * it the entries that were damaged.
 *
 * <p>The {@link FormerEnd} is noted until the replica has caught up. That note is set aside with
 * the folder, so that no crash can part them, and the next start moves it to the new one. {@code
 * testing/models/moves.pml} and {@code testing/models/restart.pml} check the rules. Only the raft
 * loop calls this.
 */
final class FormerLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FormerLog.class);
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
  private final List<SetAsideLog> stretches = new ArrayList<>();
  private Optional<FormerEnd> end;
  private boolean isUnreadable;

  FormerLog(ReplicaContext context) throws IOException {
    this.context = context;
    Path damaged = ReplicaFolders.damaged(context.folder());
    Path meta = context.folder().resolve("meta");
    for (FormerEnd noted : FormerEnd.notedIn(damaged)) {
      Folders.rename(noted.fileIn(damaged), noted.fileIn(meta));
      Folders.sync(damaged);
    }
    this.end = FormerEnd.notedIn(meta).stream().findAny();
  }

  /** The last entry that it can lend. */
  Optional<Position> soundEnd() {
    return end.map(FormerEnd::position);
  }

  /** The same, if the replica has acknowledged nothing beyond it. */
  Optional<Position> wholeEnd() {
    return end.filter(FormerEnd::isWhole).map(FormerEnd::position);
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

  /** The next entries that the borrower's log lacks, if the two logs may meet. */
  Optional<FormerEntries> offerFor(ReplicaId borrower, Testimony testimony, long nowNanos) {
    Position theirs = testimony.standing().log();
    Sent last = sent.get(borrower);
    boolean isUnchanged = last != null && last.theirs.equals(theirs);
    boolean isOnItsWay = isUnchanged && nowNanos - last.nanos < SEND_AGAIN_NANOS;
    if (end.isEmpty() || theirs.compareTo(end.get().position()) >= 0 || isOnItsWay) {
      return Optional.empty();
    }
    LendingOffers offers = isUnchanged ? last.offers : new LendingOffers();
    if (isUnreadable) {
      sent.put(borrower, new Sent(theirs, nowNanos, 0, -1, false, offers));
      return Optional.empty();
    }
    try {
      SetAsideLog log = firstStretchBeyond(theirs);
      // The peer's log may end with entries that a later leader has replaced.
      long guess = Math.min(theirs.index(), log.lastIndex());
      while (log.termAt(guess) > theirs.term()) {
        guess--;
      }
      // After several failed leaders the logs may part earlier than their terms show. So retries
      // go through all that the peer does not know to be committed, one batch at a time.
      long committedIndex = Math.max(testimony.committedIndex(), Math.max(1, log.firstIndex() - 1));
      long index = isUnchanged ? Math.min(guess, last.retryIndex) : guess;
      Optional<FormerEntries> offer = entriesAfter(index, log);
      ByteString records = offer.map(FormerEntries::getRecords).orElse(ByteString.EMPTY);
      long lastSentIndex = index + SetAsideLog.entriesIn(records, index).size();
      // The term before the log's first entry may be unknown, so that entry has a turn of its own.
      long nextIndex = index < log.firstIndex() ? log.firstIndex() : lastSentIndex;
      long retryIndex = index == guess ? committedIndex : nextIndex;
      long searchedIndex = isUnchanged ? last.searchedIndex : -1;
      boolean isNew = index < guess && index > searchedIndex;
      offers.made(index, lastSentIndex > index, Math.min(guess, retryIndex));
      sent.put(
          borrower,
          new Sent(theirs, nowNanos, retryIndex, isNew ? index : searchedIndex, isNew, offers));
      return offer;
    } catch (IOException | DiskException e) {
      isUnreadable = true;
      LOG.warn(
          "Group {}: cannot read the log that was set aside: {}", context.group(), e.toString());
      return Optional.empty();
    }
  }

  /** A log that met a later stretch would have all of this one. */
  private SetAsideLog firstStretchBeyond(Position theirs) throws IOException {
    if (stretches.isEmpty()) {
      open(ReplicaFolders.damaged(context.folder()));
      open(ReplicaFolders.damagedEarlier(context.folder()));
      stretches.sort(Comparator.comparingLong(SetAsideLog::firstIndex));
    }
    for (SetAsideLog stretch : stretches) {
      if (theirs.compareTo(endOf(stretch)) < 0) {
        return stretch;
      }
    }
    throw DiskException.damaged("it has lost its last entries");
  }

  private void open(Path folder) throws IOException {
    Path files = folder.resolve("log");
    for (Stretch stretch : LogSurvey.of(files).stretches()) {
      if (stretch.lastIndex() >= stretch.firstIndex()) {
        stretches.add(SetAsideLog.open(stretch, new PrecedingTerms(folder.resolve("meta"))));
      }
    }
  }

  private static Position endOf(SetAsideLog log) throws IOException {
    return new Position(log.termAt(log.lastIndex()), log.lastIndex());
  }

  private static Optional<FormerEntries> entriesAfter(long index, SetAsideLog log)
      throws IOException {
    var previous = new Position(log.termToMatchAt(index), index);
    return previous.term() == 0
        ? Optional.empty()
        : Optional.of(
            FormerEntries.newBuilder()
                .setPrevious(previous.toLogEnd())
                .addAllPreviousChecksums(log.checksumsToMatchAt(index))
                .setRecords(log.recordsAfter(index, BATCH_BYTES))
                .setLogEnd(endOf(log).toLogEnd())
                .build());
  }

  /** The replica has caught up, or an operator has given its old disk up. */
  void forget() {
    if (end.isPresent()) {
      close();
      try {
        FormerEnd.noteIn(context.folder().resolve("meta"), Optional.empty());
      } catch (IOException e) {
        throw DiskException.of(e);
      }
      end = Optional.empty();
    }
  }

  @Override
  public void close() {
    try {
      for (SetAsideLog stretch : stretches) {
        stretch.close();
      }
    } catch (IOException e) {
      LOG.warn("Could not close a log: {}", e.toString());
    }
  }
}
