package io.tenure.raft.core;

import io.tenure.raft.ReplicaId;
import io.tenure.raft.core.Disk.Read;
import io.tenure.wire.RaftMessage.Call;
import io.tenure.wire.RaftMessage.Reply;
import java.time.Duration;
import java.util.List;

/**
 * A leader's log on its way to one peer.
 *
 * <p>Until it knows where the two logs meet, it <em>probes</em> with appends that have no entries.
 * Then it sends entries without waiting for answers. It never repeats one only because it is late,
 * since on a full link that would make the next one late too. Instead it sends an empty append
 * behind them, which the peer refuses if any was lost.
 */
final class Feed {
  private static final long OVERDUE_NANOS = Duration.ofMillis(500).toNanos();

  /** A round trip is believed at once if it is shorter, and slowly if it is longer. */
  private static final long MOST_RISE_NANOS = Duration.ofMillis(1).toNanos();

  final ReplicaId peer;

  /** The peer has said that its disk has the leader's log up to here. */
  long savedIndex;

  /** Of a heartbeat. It is 0 until one has been answered. */
  long roundTripNanos;

  long heardNanos;

  private final Seat seat;
  private final Outline outline;
  private final SendWindow window;
  private long nextIndex;
  private boolean isProbing = true;
  private boolean isProbeDue = true;
  private boolean isAtEnd;
  private long sentNanos;
  private long syncWithinNanos;
  private long awaitedSinceNanos;

  /** Replies to earlier calls are about a position that it has given up. */
  private long firstValidId;

  /** Null unless it waits for the disk. */
  private Read reading;

  private long readingBytes;

  Feed(Seat seat, ReplicaId peer, long nextIndex, long nowNanos) {
    this.seat = seat;
    this.outline = seat.log().outline;
    this.peer = peer;
    this.window = new SendWindow(peer, seat.peers());
    this.nextIndex = nextIndex;
    this.firstValidId = seat.mail().nextId();
    this.heardNanos = nowNanos;
    this.awaitedSinceNanos = nowNanos;
  }

  long nextIndex() {
    return nextIndex;
  }

  boolean hasSent(long index) {
    return !isProbing && nextIndex > index && outline.termAt(index) > 0;
  }

  /** A heartbeat builds on what the peer has saved, and so finds out if its disk has lost that. */
  void beat(long nowNanos) {
    call(Call.Kind.HEARTBEAT, outline.termAt(savedIndex) == 0 ? 0 : savedIndex, nowNanos);
    isProbeDue = true;
    if (!isProbing && canBeContinued() && isOverdue(nowNanos)) {
      awaitedSinceNanos = nowNanos;
      send(newCall(Call.Kind.APPEND, nextIndex - 1).setHasEntries(true), nowNanos);
    }
  }

  private boolean isOverdue(long nowNanos) {
    return savedIndex < nextIndex - 1 && nowNanos - awaitedSinceNanos >= OVERDUE_NANOS;
  }

  void replied(Reply reply, long nowNanos) {
    if (reply.getVerdict() != Reply.Verdict.NOT_NOW) {
      heardNanos = nowNanos;
    }
    if (!seat.mail().isSince(firstValidId, reply)) {
      return;
    }
    long tookNanos = Math.max(1, nowNanos - seat.mail().askedNanos(reply));
    if (reply.getVerdict() == Reply.Verdict.NO) {
      searchFrom(Position.of(reply.getLogEnd()));
    } else if (reply.getKind() == Call.Kind.HEARTBEAT) {
      window.heartbeatAnswered(tookNanos);
      roundTripNanos =
          roundTripNanos == 0 ? tookNanos : Math.min(roundTripNanos + MOST_RISE_NANOS, tookNanos);
    } else if (reply.getVerdict() != Reply.Verdict.YES) {
      pause();
    } else if (reply.getLogEnd().getIndex() <= outline.lastIndex()) {
      long travelNanos = Math.max(0, tookNanos - reply.getSavingNanos());
      acknowledged(reply.getLogEnd().getIndex(), travelNanos, nowNanos);
    }
  }

  private void acknowledged(long index, long travelNanos, long nowNanos) {
    window.acknowledged(index, travelNanos);
    if (index > savedIndex) {
      savedIndex = index;
      awaitedSinceNanos = nowNanos;
    }
    nextIndex = Math.max(nextIndex, index + 1);
    isProbing &= index < nextIndex - 1;
  }

  /** Goes back to the last entry that it may share with a log that has this one. */
  void searchFrom(Position theirs) {
    pause();
    Position own = outline.lastThatMayMatch(theirs);
    // Any restart may be from an old disk.
    savedIndex = 0;
    nextIndex = own.index() + 1;
    isProbing = !own.equals(theirs);
    isProbeDue = true;
  }

  /** What is unanswered will stay so. It probes at the next heartbeat. */
  void pause() {
    nextIndex = Math.max(window.giveUp(nextIndex), savedIndex + 1);
    firstValidId = seat.mail().nextId();
    isProbing = true;
    isProbeDue = false;
    isAtEnd = false;
  }

  /**
   * Sends what it may, up to this index. Returns how soon it must be asked again.
   *
   * @param intervalNanos how far apart its appends may be while the peer keeps up, and how long its
   *     syncs may then wait
   */
  long send(long lastIndex, long intervalNanos, long nowNanos) {
    if (isProbing || !canBeContinued()) {
      probeIfDue(nowNanos);
    } else if (nextIndex <= lastIndex) {
      long waitNanos = isAtEnd ? Slack.nextSendNanos(sentNanos, intervalNanos) - nowNanos : 0;
      if (waitNanos >= Slack.LEAST_WAIT_NANOS
          && !seat.log().tail.holdsAtLeast(Slack.FULL_BUNCH_BYTES, nextIndex, lastIndex)) {
        return waitNanos;
      }
      // A peer that is catching up must not wait for its disk any longer than it has to.
      syncWithinNanos = isAtEnd && intervalNanos >= Slack.LEAST_WAIT_NANOS ? intervalNanos : 0;
      boolean mayGoOn = true;
      while (mayGoOn && nextIndex <= lastIndex && window.hasRoom() && reading == null) {
        mayGoOn = tryToSendOrRead(lastIndex, nowNanos);
      }
      isAtEnd = nextIndex > lastIndex;
    }
    return Raft.NEVER;
  }

  private void probeIfDue(long nowNanos) {
    if (isProbeDue && canBeContinued()) {
      call(Call.Kind.APPEND, nextIndex - 1, nowNanos);
    } else if (isProbeDue) {
      Checkpoint checkpoint = seat.log().checkpoint();
      Call.Builder offer = newCall(Call.Kind.INSTALL_CHECKPOINT, checkpoint.index());
      send(offer.setBody(checkpoint.voters().toBytes()), nowNanos);
    }
    isProbeDue = false;
  }

  /** Whether the log still has the next entry, and the term of the one before it. */
  private boolean canBeContinued() {
    return nextIndex == 1 ? outline.firstIndex() == 1 : outline.termAt(nextIndex - 1) > 0;
  }

  private boolean tryToSendOrRead(long lastIndex, long nowNanos) {
    Tail tail = seat.log().tail;
    if (nextIndex >= tail.firstIndex()) {
      List<Entry> entries = tail.upTo(Calls.APPEND_BYTES, nextIndex, lastIndex);
      boolean hasRoom = seat.peers().tryToTakeRoom(peer, dataBytesOf(entries));
      if (hasRoom) {
        append(entries, nowNanos);
      }
      return hasRoom;
    }
    long bytes = outline.appendBytesFrom(nextIndex);
    if (seat.peers().tryToTakeRoom(peer, bytes)) {
      long lastRead = Math.min(lastIndex, tail.firstIndex() - 1);
      reading = new Read(peer, nextIndex, lastRead, Calls.APPEND_BYTES);
      readingBytes = bytes;
      seat.disk().read(reading);
    }
    return false;
  }

  @SuppressWarnings("ReferenceEquality") // An equal read may be left from an earlier term.
  void entriesRead(Read read, List<Entry> entries, long nowNanos) {
    if (read != reading) {
      return;
    }
    reading = null;
    boolean isWanted = !isProbing && read.firstIndex() == nextIndex && canBeContinued();
    if (isWanted && !entries.isEmpty()) {
      seat.peers().releaseRoom(peer, readingBytes - dataBytesOf(entries));
      append(entries, nowNanos);
    } else {
      seat.peers().releaseRoom(peer, readingBytes);
      if (isWanted) {
        pause();
      }
    }
  }

  private void append(List<Entry> entries, long nowNanos) {
    if (savedIndex == nextIndex - 1) {
      awaitedSinceNanos = nowNanos;
    }
    Call.Builder call =
        newCall(Call.Kind.APPEND, nextIndex - 1).setSyncWithinNanos((int) syncWithinNanos);
    send(call.setHasEntries(true).setBody(Calls.bodyOf(entries)), nowNanos);
    window.sent(nextIndex, entries.getLast().index(), dataBytesOf(entries));
    nextIndex += entries.size();
    sentNanos = nowNanos;
  }

  void close() {
    pause();
    if (reading != null) {
      seat.peers().releaseRoom(peer, readingBytes);
    }
  }

  private void call(Call.Kind kind, long previousIndex, long nowNanos) {
    send(newCall(kind, previousIndex), nowNanos);
  }

  private Call.Builder newCall(Call.Kind kind, long previousIndex) {
    return seat.newCall(kind)
        .setPrevious(new Position(outline.termAt(previousIndex), previousIndex).toLogEnd())
        .setCommittedIndex(seat.log().committedIndex());
  }

  private void send(Call.Builder call, long nowNanos) {
    seat.mail().call(peer, call, nowNanos);
  }

  private static long dataBytesOf(List<Entry> entries) {
    long bytes = 0;
    for (Entry entry : entries) {
      bytes += entry.data().size();
    }
    return bytes;
  }
}
