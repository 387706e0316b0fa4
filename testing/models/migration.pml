/*
 * Moving one object between two shards: MoveRules and OutgoingMove.
 *
 * Each shard's log is a single step here. Messages between the shards are never consumed, so each
 * may arrive at any later time, any number of times, or never. A change of leader is an abort at
 * any moment. The object's state is the number of its writes.
 *
 * Each shard has one host. It may hold the lease, or run the object as the heir to a share before
 * its claim is in the log. In the shard that has never been the home, it may have claimed the name
 * ahead, and then has the empty state.
 */

#define ONE_COPY 1     /* the object runs under one shard at most */
#define NOTHING_LOST 2 /* whoever runs it has every write */
#define EPOCHS_RISE 4
#define NOT_STRANDED 8 /* some shard has the object, or has it complete and is sure to open it */
#ifndef PROMISES
#define PROMISES (ONE_COPY | NOTHING_LOST | EPOCHS_RISE | NOT_STRANDED)
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

#define MOST_MOVES 3
#define MOST_WRITES 2
#define MOST_EPOCHS 3

mtype = { COPYING, FREEZING, MOVED, ABORTED };

/* By shard: its lease. "pieces" is 1 once the copy has begun to arrive, and 2 when it is complete. */
byte state[2], epoch[2], moves[2], pieces[2];
bool isHeld[2], isOrphan[2], hasHeir[2], isForward[2], isLeaving[2], isFrozen[2];

/* By shard: its host, and whether edges may have been told to go there. */
bool isRunning[2], isKnown[2];
byte hostState[2];

/* By move: the source's record, and the messages that have been sent. */
mtype step[MOST_MOVES + 1];
byte source[MOST_MOVES + 1], firstState[MOST_MOVES + 1], lastState[MOST_MOVES + 1];
byte lastEpoch[MOST_MOVES + 1];
bool isLastSent[MOST_MOVES + 1], isLastAcked[MOST_MOVES + 1];

byte writes, highestEpoch;

#define isBlocked(s) (isForward[s] || isFrozen[s] || pieces[s] > 0)
#define serves(s) (isRunning[s] && isKnown[s])
#define hasHeirTo(s) (isOrphan[s] && hasHeir[s])
#define isOpen(s) (isKnown[s] && !isForward[s] && pieces[s] == 0)
#define isComing(s) (pieces[s] == 2 && step[moves[s]] == MOVED)

#ifdef FREEZE_IGNORES_HEIR
#define mayFreeze(s) true
#else
#define mayFreeze(s) (!hasHeirTo(s))
#endif
#ifdef COPY_BEFORE_RELEASE
#define isReleased(s) true
#else
#define isReleased(s) (!isHeld[s])
#endif
#ifdef ARRIVAL_IGNORES_LEASE
#define isVacant(s) true
#else
#define isVacant(s) (!isHeld[s] && !hasHeirTo(s))
#endif
#ifdef UNNUMBERED
#define isNewer(m, s) (pieces[s] == 0)
#else
#define isNewer(m, s) (m > moves[s])
#endif
#ifdef INHERIT_WHILE_FROZEN
#define mayInherit(s) hasHeirTo(s)
#else
#define mayInherit(s) (hasHeirTo(s) && !isBlocked(s))
#endif

inline check() {
  promise(ONE_COPY, !(serves(0) && serves(1)));
  promise(NOTHING_LOST, (!serves(0) || hostState[0] == writes) && (!serves(1) || hostState[1] == writes));
  promise(NOT_STRANDED, isOpen(0) || isOpen(1) || isComing(0) || isComing(1))
}

active [2] proctype shard() {
  byte s = _pid;
  isKnown[0] = true;
  do
  :: atomic { !isHeld[s] && !isBlocked(s) && epoch[s] < MOST_EPOCHS -> /* a claim */
       isHeld[s] = true; isOrphan[s] = false; epoch[s]++;
       isRunning[s] = true; hostState[s] = state[s];
       if
       :: isKnown[s] -> promise(EPOCHS_RISE, epoch[s] > highestEpoch); highestEpoch = epoch[s]
       :: else
       fi; check() }
  :: atomic { isHeld[s] && serves(s) && writes < MOST_WRITES ->
       writes++; hostState[s]++; state[s] = hostState[s]; check() }
  :: atomic { isHeld[s] -> isHeld[s] = false; isRunning[s] = false } /* a release */
  :: atomic { isHeld[s] -> isHeld[s] = false; isRunning[s] = false; isOrphan[s] = true }
  :: atomic { !hasHeir[s] -> hasHeir[s] = true }
  :: atomic { mayInherit(s) && !isRunning[s] -> isRunning[s] = true; hostState[s] = state[s]; check() }
  :: atomic { hasHeir[s] -> hasHeir[s] = false; isRunning[s] = isHeld[s] }
  :: atomic { isOpen(s) && !isLeaving[s] && moves[s] < MOST_MOVES && step[moves[s] + 1] == 0 ->
       moves[s]++; isLeaving[s] = true;
       step[moves[s]] = COPYING; source[moves[s]] = s; firstState[moves[s]] = state[s] }
  od
}

#define a source[m]
#define b (1 - source[m])

active [MOST_MOVES] proctype move() {
  byte m = _pid - 1;
  do
  /* The source. */
  :: atomic { step[m] == COPYING && mayFreeze(a) ->
       step[m] = FREEZING; isFrozen[a] = true; isOrphan[a] = false }
  :: atomic { step[m] == FREEZING && isReleased(a) && !isLastSent[m] ->
       isLastSent[m] = true; lastState[m] = state[a]; lastEpoch[m] = epoch[a] }
  :: atomic { step[m] == FREEZING && isLastAcked[m] ->
       step[m] = MOVED; isForward[a] = true; isLeaving[a] = false; isFrozen[a] = false;
       isOrphan[a] = false; state[a] = 0; isKnown[b] = true; check() }
  :: atomic { step[m] == COPYING || step[m] == FREEZING ->
       step[m] = ABORTED; isLeaving[a] = false; isFrozen[a] = false; check() }

  /* The target. */
  :: atomic { step[m] != 0 && isNewer(m, b) && isVacant(b) ->
       moves[b] = m; pieces[b] = 1; isOrphan[b] = false; state[b] = firstState[m]; check() }
  :: atomic { isLastSent[m] && moves[b] == m && pieces[b] == 1 ->
       pieces[b] = 2; state[b] = lastState[m];
#ifndef KEEP_OWN_EPOCH
       epoch[b] = (lastEpoch[m] > epoch[b] -> lastEpoch[m] : epoch[b]);
#endif
     }
  :: atomic { step[m] != 0 && moves[b] == m && pieces[b] == 2 -> isLastAcked[m] = true }
  :: atomic { step[m] == MOVED && moves[b] == m && pieces[b] > 0 ->
       pieces[b] = 0; isForward[b] = false; check() }
  :: atomic { step[m] == ABORTED && (moves[b] < m || (moves[b] == m && pieces[b] > 0)) ->
       moves[b] = m; pieces[b] = 0; state[b] = 0; check() }
#ifdef OPEN_ON_TIMEOUT
  :: atomic { step[m] != 0 && moves[b] == m && pieces[b] == 2 ->
       pieces[b] = 0; isForward[b] = false; isKnown[b] = true }
#endif
#ifdef DISCARD_ON_TIMEOUT
  :: atomic { step[m] != 0 && moves[b] == m && pieces[b] > 0 -> pieces[b] = 0; state[b] = 0; check() }
#endif
  od
}
