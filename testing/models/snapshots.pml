/*
 * A backup sees each share exactly once, while shares move between three shards. BackedUpShares and
 * BackupRequests implement it, and journal/moving-shares.md explains it.
 *
 * The shards take their snapshots one after another. Each is "held" from its own snapshot until all
 * have theirs. A held shard still logs whatever reaches it, and may even commit a transfer, but it
 * sends nothing to other shards. A snapshot notes the last transfer that its shard has committed. A
 * copy that is still arriving counts if the snapshot of its source names that very transfer.
 *
 * A message that was sent may arrive at any later time, and more than once. transfer.pml has the
 * rows, so here a copy is only partial or complete, and each share takes one write at any time.
 */

#define ONCE 1   /* one snapshot's copy of each share counts */
#define WHOLE 2  /* no partial copy counts */
#define RECENT 4 /* a copy that counts has every write that was acknowledged before the first snapshot */
#ifndef PROMISES
#define PROMISES 7
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

#define SHARDS 3
#define BOTH_SHARES 3
#ifndef MOST_TRANSFERS
#define MOST_TRANSFERS 2
#endif

mtype = { COPYING, COMMITTED, ABORTED };

/* Sets of shares have two bits. A transfer is named by its number, and 0 names none.
   `written` is the set of shares whose copy has the write. */
typedef Shard { byte shares, written, departure, arrival, lastArrival, lastCommitted; bool isComplete };
typedef Snapshot { byte shares, written, arrival, lastCommitted; bool isComplete, isTaken };
typedef Transfer {
  mtype step; byte source, target, shares, written;
  bool arePiecesSent, isLastPieceSent, isAcknowledged, isVerdictSent, isConfirmed
};
Shard shards[SHARDS];
Snapshot saved[SHARDS];
Transfer transfers[MOST_TRANSFERS + 1];
byte begun, writtenBeforeBackup;

#define isHeld(s) saved[s].isTaken
#define isIdle(s) (shards[s].departure == 0 && shards[s].arrival == 0)
#define hasBackupBegun (isHeld(0) || isHeld(1) || isHeld(2))
#define leaving transfers[shards[s].departure]

#define it transfers[t]
#define from shards[it.source]
#define to shards[it.target]

#ifdef ACKNOWLEDGE_WHILE_HELD
#define mayAcknowledge true
#else
#define mayAcknowledge (!isHeld(it.target))
#endif
#ifdef VERDICT_WHILE_HELD
#define maySendVerdict true
#else
#define maySendVerdict (!isHeld(it.source))
#endif
#ifdef CONFIRM_WHILE_HELD
#define mayConfirm true
#else
#define mayConfirm (!isHeld(it.target))
#endif
#ifdef WRITE_AFTER_LAST_PIECE
#define frozenShares 0
#else
#define frozenShares (leaving.step == COPYING && leaving.isLastPieceSent -> leaving.shares : 0)
#endif

inline write(share) {
  shards[s].shares & ~frozenShares & ~shards[s].written & share ->
  shards[s].written = shards[s].written | share;
  writtenBeforeBackup = writtenBeforeBackup | (hasBackupBegun -> 0 : share)
}

inline begin(share, distance) {
  isIdle(s) && (shards[s].shares & share) && begun < MOST_TRANSFERS ->
  begun++; shards[s].departure = begun;
  transfers[begun].step = COPYING; transfers[begun].shares = share;
  transfers[begun].source = s; transfers[begun].target = (s + distance) % SHARDS
}

proctype shard(byte s) {
  do
  :: d_step { write(1) }
  :: d_step { write(2) }
  :: d_step { begin(1, 1) }
  :: d_step { begin(1, 2) }
  :: d_step { begin(2, 1) }
  :: d_step { begin(2, 2) }
  :: d_step {
       !isHeld(s) ->
       saved[s].isTaken = true; saved[s].shares = shards[s].shares; saved[s].arrival = shards[s].arrival;
       saved[s].lastCommitted = shards[s].lastCommitted; saved[s].isComplete = shards[s].isComplete;
       saved[s].written = shards[s].written
     }
  od
}

proctype transfer(byte t) {
  do
  /* The source. */
  :: d_step { it.step == COPYING && !isHeld(it.source) -> it.arePiecesSent = true }
  :: d_step {
       it.step == COPYING && !isHeld(it.source) && it.arePiecesSent && !it.isLastPieceSent ->
       it.isLastPieceSent = true; it.written = from.written & it.shares
     }
  :: d_step {
       it.step == COPYING && it.isAcknowledged ->
       it.step = COMMITTED; from.shares = from.shares & ~it.shares; from.lastCommitted = t
     }
  :: d_step { it.step == COPYING -> it.step = ABORTED }
  :: d_step { (it.step == COMMITTED || it.step == ABORTED) && maySendVerdict -> it.isVerdictSent = true }
  :: d_step { it.isConfirmed && from.departure == t -> from.departure = 0 }

  /* The target. */
  :: d_step { it.arePiecesSent && isIdle(it.target) && t > to.lastArrival -> to.arrival = t; to.lastArrival = t }
  :: d_step {
       it.isLastPieceSent && to.arrival == t -> to.isComplete = true; to.written = to.written & ~it.shares | it.written
     }
  :: d_step { to.arrival == t && to.isComplete && mayAcknowledge -> it.isAcknowledged = true }
  :: d_step {
       it.isVerdictSent ->
       if
       :: to.arrival == t ->
          to.shares = to.shares | (it.step == COMMITTED -> it.shares : 0); to.arrival = 0; to.isComplete = false
       :: else -> to.lastArrival = (t > to.lastArrival -> t : to.lastArrival)
       fi;
       it.isConfirmed = it.isConfirmed || mayConfirm
     }
  od
}

#define arriving transfers[saved[s].arrival]
#ifdef IGNORE_ARRIVING_COPY
#define arrivalCounts false
#elif defined(COUNT_ANY_COMPLETE_COPY)
#define arrivalCounts saved[s].isComplete
#else
#define arrivalCounts (saved[s].arrival != 0 && saved[arriving.source].lastCommitted == saved[s].arrival)
#endif

init {
  byte s, counted, seen;
  atomic {
    shards[0].shares = BOTH_SHARES;
    for (s : 0 .. SHARDS - 1) { run shard(s) }
    for (s : 1 .. MOST_TRANSFERS) { run transfer(s) }
  }
  d_step {
    isHeld(0) && isHeld(1) && isHeld(2) ->
    for (s : 0 .. SHARDS - 1) {
      counted = saved[s].shares | (arrivalCounts -> arriving.shares : 0);
      promise(WHOLE, !arrivalCounts || saved[s].isComplete);
      promise(RECENT, (counted & writtenBeforeBackup & ~saved[s].written) == 0);
      promise(ONCE, (seen & counted) == 0);
      seen = seen | counted
    }
    promise(ONCE, seen == BOTH_SHARES)
  }
}
