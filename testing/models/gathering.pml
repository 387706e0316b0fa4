/*
 * Bringing old names into their share: a name that is in use never looks new. In the server, every
 * transfer is such a merge. journal/shares-as-the-unit.md explains it.
 *
 * An earlier release put the name in shard OLD, and its directory row or its generated name says
 * so for ever. Its share belongs to one of two other shards, and moves between them. The old names
 * that OLD has in that share are a "remainder", which is transferred to the share's shard and merged
 * there. transfer.pml covers the steps of a transfer, so here each has only an arrival, a commit
 * point and a verdict, any of which may be late. A call may reach any shard at any time.
 */

#define NEVER_NEW 1 /* whoever serves the name has its rows */
#define REACHABLE 2 /* once no transfer is under way, exactly one shard serves it */
#ifndef PROMISES
#define PROMISES (NEVER_NEW | REACHABLE)
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

#define OLD 2

mtype = { idle, arriving, committed };

/* By shard. "hasMerged" is part of the share's record: OLD's remainder is in the share. */
bool hasRows[3], ownsShare[2], hasMerged[2], hasRemainder = true;

/* The transfer of the remainder, and that of the share. */
mtype merging = idle, moving = idle;
byte mergeTarget, moveTarget;

#ifdef SHARE_COVERS_EVERY_NAME
#define serves(s) ownsShare[s]
#elif defined(BELIEVE_A_FORWARD)
#define serves(s) (ownsShare[s] && !hasRemainder)
#else
#define serves(s) (ownsShare[s] && hasMerged[s])
#endif
#ifdef MERGE_INTO_LEAVING_SHARE
#define mayMerge true
#else
#define mayMerge (moving == idle)
#endif
#ifdef MOVE_DURING_MERGE
#define mayMove true
#else
#define mayMove (merging == idle)
#endif

proctype shard(byte s) {
  do
  :: d_step { hasRemainder && merging == idle && ownsShare[s] && mayMerge -> merging = arriving; mergeTarget = s }
  :: d_step { merging == committed && mergeTarget == s -> merging = idle; hasRows[s] = true; hasMerged[s] = true }
  :: d_step {
       ownsShare[s] && moving == idle && mayMove ->
       moving = arriving; moveTarget = 1 - s; hasRows[1 - s] = hasRows[s];
#ifndef MERGES_STAY_BEHIND
       hasMerged[1 - s] = hasMerged[s]
#endif
     }
  :: d_step { ownsShare[s] && moving == arriving -> moving = committed; ownsShare[s] = false; hasRows[s] = false }
  :: d_step { moving == committed && moveTarget == s -> moving = idle; ownsShare[s] = true }
  od
}

init {
  atomic { hasRows[OLD] = true; ownsShare[0] = true; run shard(0); run shard(1) }
  do
  :: d_step { merging == arriving -> merging = committed; hasRemainder = false; hasRows[OLD] = false }
  :: d_step { merging == arriving -> merging = idle }
  :: d_step { moving == arriving -> moving = idle }
  :: d_step {
       promise(NEVER_NEW, (!serves(0) || hasRows[0]) && (!serves(1) || hasRows[1]));
       promise(REACHABLE, merging != idle || moving != idle || hasRemainder + serves(0) + serves(1) == 1)
     }
  od
}
