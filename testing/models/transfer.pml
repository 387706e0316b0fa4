/*
 * Moving a share between two shards, there and back again. TransferRules implements it, with
 * pages that count only in order. journal/moving-shares.md explains it.
 *
 * Each shard's log is a single step here. Messages between the shards are never consumed, so each
 * may arrive at any later time, any number of times, or never. A transfer may be aborted at any
 * moment before its commit point. The share has two rows, which travel in a page each, in any
 * order. A tail brings what has changed since. Either shard may be asked for the share at any time,
 * as an edge with an old route would ask it.
 *
 * The share's host serves without the log, as in standing.pml. The options add one concern each:
 * KEYS an idempotency key that each shard forgets by a horizon of its own, EPOCHS each shard's
 * counter of epochs, and RETIRE the end of a shard. snapshots.pml has backups.
 */

#define ONE_COPY 1     /* the share is served under one shard at most */
#define NOTHING_LOST 2 /* whoever serves it has exactly the rows that were written */
#define NOT_STRANDED 4 /* some shard has the share, or has it complete and is sure to open it */
#define AT_MOST_ONCE 8
#define EPOCHS_RISE 16
#ifndef PROMISES
#define PROMISES 31
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

#ifndef MOST_TRANSFERS
#define MOST_TRANSFERS 2
#endif
#define MOST_WRITES 2
#define MOST_EPOCHS 3
#define BOTH_ROWS 3

mtype = { NONE, OWNED, ARRIVING, COMPLETE, RETIRED, COPYING, FROZEN, COMMITTED, ABORTED };

/* By shard. Rows, pages and changes are sets of two bits. A write adds a row or deletes it. */
mtype stage[2];
byte number[2], rows[2], pages[2], epochCounter[2];
bool isServing[2], hasLeftovers[2], hasKey[2], isPastHorizon[2];

/* By transfer: the source's record, and the messages that have been sent. */
typedef Transfer {
  mtype step; byte source, firstRows, changed, lastRows, writesAtFreeze, epochCounter;
  bool hasKey, isPastHorizon, isTailSent, isAcknowledged, isConfirmed
};
Transfer transfers[MOST_TRANSFERS + 1];

byte trueRows = 1, writes, highestEpoch;
bool isKeyApplied;

#define latest(s) transfers[number[s]]
#define isLeaving(s) (latest(s).source == s && (latest(s).step == COPYING || latest(s).step == FROZEN))
#define isOpen(s) (stage[s] == OWNED && !(isLeaving(s) && latest(s).step == FROZEN))
#define isComing(s) (stage[s] == COMPLETE && latest(s).step == COMMITTED && stage[1 - s] != RETIRED)

#ifdef SERVE_ANY_SHARE
#define mayServe (isOpen(s) || stage[s] == NONE)
#elif defined(SERVE_WHILE_FROZEN)
#define mayServe (stage[s] == OWNED)
#else
#define mayServe isOpen(s)
#endif
#ifdef RETIRE_BEFORE_CONFIRMATION
#define owesNoVerdict true
#else
#define owesNoVerdict (number[s] == 0 || latest(s).source != s || latest(s).isConfirmed)
#endif
#ifdef RETIRE_WHILE_ARRIVING
#define hasNothing (stage[s] != OWNED)
#else
#define hasNothing (stage[s] == NONE)
#endif

inline check() {
  promise(ONE_COPY, !(isServing[0] && isServing[1]));
  promise(NOTHING_LOST, (!isServing[0] || rows[0] == trueRows) && (!isServing[1] || rows[1] == trueRows));
  promise(NOT_STRANDED, stage[0] == OWNED || stage[1] == OWNED || isComing(0) || isComing(1))
}

inline write(row) {
  writes++; trueRows = trueRows ^ row; rows[s] = rows[s] ^ row;
  if
  :: isLeaving(s) -> latest(s).changed = latest(s).changed | row
  :: else
  fi;
  check()
}

proctype shard(byte s) {
  do
  :: d_step {
       !isServing[s] && mayServe && highestEpoch < MOST_EPOCHS ->
       isServing[s] = true;
#ifdef EPOCHS
       epochCounter[s]++; promise(EPOCHS_RISE, epochCounter[s] > highestEpoch); highestEpoch = epochCounter[s];
#endif
       check()
     }
  :: d_step { isServing[s] -> isServing[s] = false } /* The host gives the share up, or its tenancy ends. */
  :: d_step { isServing[s] && writes < MOST_WRITES -> write(1) }
  :: d_step { isServing[s] && writes < MOST_WRITES -> write(2) }
  :: d_step { hasLeftovers[s] -> hasLeftovers[s] = false; rows[s] = 0; hasKey[s] = false; check() }
  :: d_step {
       stage[s] == OWNED && !isLeaving(s) && number[s] < MOST_TRANSFERS ->
       number[s]++; latest(s).step = COPYING; latest(s).source = s; latest(s).firstRows = rows[s]
     }
#ifdef KEYS
  :: d_step {
       isServing[s] && !hasKey[s] && !isPastHorizon[s] ->
       promise(AT_MOST_ONCE, !isKeyApplied); isKeyApplied = true; hasKey[s] = true
     }
  :: d_step { isPastHorizon[s] = true; hasKey[s] = false }
#endif
#ifdef RETIRE
  :: d_step { hasNothing && owesNoVerdict -> stage[s] = RETIRED; check() }
#endif
  od
}

#define it transfers[t]
#define a it.source
#define b (1 - it.source)
#define mayTalk (it.step != 0 && stage[a] != RETIRED && stage[b] != RETIRED)
#define isPending (number[b] == t && (stage[b] == ARRIVING || stage[b] == COMPLETE))

#ifdef FREEZE_IGNORES_HOST
#define mayFreeze true
#else
#define mayFreeze (!isServing[a])
#endif
#ifdef UNNUMBERED
#define isNewer (stage[b] != OWNED)
#else
#define isNewer (t > number[b])
#endif
#ifdef PAGE_AFTER_TAIL
#define takesPages isPending
#else
#define takesPages (number[b] == t && stage[b] == ARRIVING)
#endif
#ifdef TAIL_BEFORE_PAGES
#define hasAllPages true
#else
#define hasAllPages (pages[b] == BOTH_ROWS)
#endif

/* A page has only the rows that exist. */
inline takePage(row) {
  pages[b] = pages[b] | row; rows[b] = rows[b] | (it.firstRows & row)
}

proctype transfer(byte t) {
  do
  /* The source. */
  :: d_step {
       it.step == COPYING && mayFreeze ->
       it.step = FROZEN; it.isTailSent = true; it.lastRows = rows[a]; it.writesAtFreeze = writes;
       it.epochCounter = epochCounter[a]; it.hasKey = hasKey[a]; it.isPastHorizon = isPastHorizon[a]
     }
  :: d_step {
       it.step == FROZEN && it.isAcknowledged ->
       it.step = COMMITTED; stage[a] = NONE; hasLeftovers[a] = true; check()
     }
  :: d_step { it.step == COPYING || it.step == FROZEN -> it.step = ABORTED }

  /* The target. */
  :: d_step {
       it.step != 0 && stage[b] != RETIRED && isNewer ->
       number[b] = t; stage[b] = ARRIVING; pages[b] = 0;
#ifndef KEEP_OLD_ROWS
       rows[b] = 0;
#endif
#ifndef CLEAN_UP_LATE
       hasLeftovers[b] = false;
#endif
       check()
     }
  :: d_step { it.step != 0 && takesPages -> takePage(1) }
  :: d_step { it.step != 0 && takesPages -> takePage(2) }
  :: d_step {
       it.isTailSent && number[b] == t && stage[b] == ARRIVING && hasAllPages ->
       stage[b] = COMPLETE; pages[b] = 0; hasKey[b] = it.hasKey;
       rows[b] = (rows[b] & ~it.changed) | (it.lastRows & it.changed);
#ifndef KEEP_OWN_HORIZON
       isPastHorizon[b] = isPastHorizon[b] || it.isPastHorizon;
#endif
#ifndef KEEP_OWN_EPOCHS
       epochCounter[b] = (it.epochCounter > epochCounter[b] -> it.epochCounter : epochCounter[b]);
#endif
     }
  :: d_step { mayTalk && number[b] == t && stage[b] == COMPLETE -> it.isAcknowledged = true }
  :: d_step { mayTalk && it.step == COMMITTED && isPending -> stage[b] = OWNED; it.isConfirmed = true; check() }
  :: d_step {
       mayTalk && it.step == ABORTED && (number[b] < t || isPending) ->
       number[b] = t; stage[b] = NONE; pages[b] = 0; hasLeftovers[b] = true; check()
     }
#ifdef OPEN_ON_TIMEOUT
  :: d_step { it.step != 0 && isPending && stage[b] == COMPLETE -> stage[b] = OWNED }
#endif
#ifdef DISCARD_ON_TIMEOUT
  :: d_step { it.step != 0 && isPending -> stage[b] = NONE; hasLeftovers[b] = true; check() }
#endif
  od
}

init {
  byte t;
  atomic {
    stage[0] = OWNED; stage[1] = NONE; rows[0] = trueRows;
    run shard(0); run shard(1);
    for (t : 1 .. MOST_TRANSFERS) { run transfer(t) }
  }
}
