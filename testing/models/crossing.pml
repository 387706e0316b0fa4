/*
 * The moves of one object, crossed with a transfer of its share from shard A to shard B.
 * MoveRules, TransferRules and ArrivingRows implement this. journal/moving-shares.md explains it.
 *
 * A and B are in one region, and C and D each in another. migration.pml and transfer.pml cover the
 * steps of each protocol, so here a move has one piece and a verdict, and a transfer merges A's
 * lease into B's at its commit point. A piece or a verdict may arrive at any later time, any number
 * of times. The source's record of a move stays with that source.
 */

#define ONE_COPY 1  /* exactly one shard has the object, or is sure to open it */
#define REACHABLE 2 /* once all moves have ended, every shard that ever had it leads to it */
#define SETTLED 4   /* once all moves have ended, no shard waits for a verdict */
#ifndef PROMISES
#define PROMISES 7
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

#define A 1
#define B 2
#define C 3
#define D 4
#define MOST_MOVES 4

mtype = { COPYING, MOVED, ABORTED };

/* By shard: its lease. With neither the object, a copy nor a forward, it is at most a trace. */
bool hasObject[5], hasCopy[5], wasHome[5];
byte movedTo[5], moves[5], leftBy[5];

/* By move: the source's record. */
typedef Move { mtype step; byte from, to; bool isCopied, isFinished };
Move move[MOST_MOVES + 1];

bool isLeaving, isGone;
byte unfinished, unfinishedAtA, committedUnopened;

#define serves(s) (s != A || !isGone)
#define holderOf(s) (serves(s) -> s : B)
#define hop(s) (!serves(s) -> B : (movedTo[s] != 0 -> movedTo[s] : s))
#define it move[m]

#ifdef MOVE_WHILE_LEAVING
#define mayBeginAt(s) serves(s)
#else
#define mayBeginAt(s) (serves(s) && (s != A || !isLeaving))
#endif
#ifdef COPY_DURING_MOVE
#define mayCopy true
#else
#define mayCopy (unfinishedAtA == 0 && !hasCopy[A])
#endif
#ifdef MERGE_PAST_OLD_COPY
#define isCopyInTheWay (hasCopy[B] && hasObject[A])
#else
#define isCopyInTheWay (hasCopy[B] && (hasObject[A] || moves[A] > moves[B]))
#endif
#ifdef FORWARDS_BY_COUNT
#define isLaterAtA (movedTo[A] != 0 && (movedTo[B] == 0 || moves[A] > moves[B]))
#else
#define isLaterAtA (movedTo[A] != 0 && (movedTo[B] == 0 || leftBy[A] > leftBy[B]))
#endif

inline begin(s, t) {
  it.step = COPYING; it.from = s; it.to = t; moves[s] = m;
  unfinished++; unfinishedAtA = unfinishedAtA + (s == A)
}

#define home (hasObject[A] -> A : (hasObject[B] -> B : (hasObject[C] -> C : D)))
#define mayMoveTo(t) (it.step == 0 && hasObject[home] && moves[home] == m - 1 && mayBeginAt(home) \
  && move[m - 1].step != COPYING && t != home && (home > B || t > B))

proctype mover(byte m) {
  byte s;
  do
  :: d_step { mayMoveTo(A) -> s = home; begin(s, A); s = 0 }
  :: d_step { mayMoveTo(B) -> s = home; begin(s, B); s = 0 }
  :: d_step { mayMoveTo(C) -> s = home; begin(s, C); s = 0 }
  :: d_step { mayMoveTo(D) -> s = home; begin(s, D); s = 0 }
  :: d_step {
       it.step != 0 && mayBeginAt(it.to) && m > moves[it.to] ->
       hasCopy[it.to] = true; moves[it.to] = m; it.isCopied = true
     }
  :: d_step { it.step == COPYING -> it.step = ABORTED }
  :: d_step {
       it.step == COPYING && it.isCopied ->
       it.step = MOVED; committedUnopened++;
       hasObject[it.from] = false; movedTo[it.from] = it.to; leftBy[it.from] = m
     }
#ifdef VERDICT_STAYS_BEHIND
  :: d_step {
       (it.step == MOVED || it.step == ABORTED) && !it.isFinished && !serves(it.to) ->
       it.isFinished = true; unfinished--
     }
#endif
  :: d_step {
       (it.step == MOVED || it.step == ABORTED) && !it.isFinished ->
       s = holderOf(it.to);
       if
       :: hasCopy[s] && moves[s] == m && it.step == MOVED ->
          hasCopy[s] = false; hasObject[s] = true; wasHome[s] = true; movedTo[s] = 0
       :: it.step == ABORTED && (m > moves[s] || hasCopy[s] && moves[s] == m) -> hasCopy[s] = false; moves[s] = m
       :: else
       fi;
       it.isFinished = true; unfinished--; unfinishedAtA = unfinishedAtA - (it.from == A);
       committedUnopened = committedUnopened - (it.step == MOVED); s = 0
     }
  od
}

/* The share goes to B, and may come back once no move is under way. */
proctype transfer() {
  isLeaving = true;
  mayCopy;
  d_step {
    !isCopyInTheWay ->
    if
    :: hasObject[A] -> hasObject[B] = true; hasCopy[B] = false; movedTo[B] = 0
    :: !hasObject[A] && !hasObject[B] && isLaterAtA -> movedTo[B] = movedTo[A]; leftBy[B] = leftBy[A]
    :: else
    fi;
    moves[B] = (!hasCopy[B] && moves[A] > moves[B] -> moves[A] : moves[B]);
    hasObject[A] = false; hasCopy[A] = false; isGone = true; isLeaving = false
  }
  d_step {
    unfinished == 0 && !hasObject[B] ->
    movedTo[A] = movedTo[B]; leftBy[A] = leftBy[B]; moves[A] = moves[B]; isGone = false
  }
}

init {
  byte s, at, hops;
  atomic {
    hasObject[A] = true; wasHome[A] = true; run transfer();
    for (s : 1 .. MOST_MOVES) { run mover(s) }
    s = 0
  }
  do
  :: d_step {
       promise(ONE_COPY, hasObject[A] + hasObject[B] + hasObject[C] + hasObject[D] + committedUnopened == 1);
       for (s : A .. D) {
         at = s;
         for (hops : 1 .. 5) { at = hop(at) }
         promise(REACHABLE, unfinished > 0 || !wasHome[s] || hasObject[at]);
         promise(SETTLED, unfinished > 0 || !hasCopy[s])
       }
       s = 0; at = 0; hops = 0
     }
  od
}
