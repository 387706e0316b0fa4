/*
 * How the result of a key follows its object into a jurisdiction. migration.pml covers the move.
 *
 * The object has moved, and the result of one key is still in the old shard. That shard's leader hands
 * the result on and then withdraws it, and a new leader begins again at any step. The log may drop any
 * command. A retry under the key asks both shards, which answer at any two moments.
 */

#define ONCE 1 /* the key is never taken for new */
#define KEPT 2 /* a retry that begins once the old shard is clear gets the first result */
#ifndef PROMISES
#define PROMISES (ONCE | KEPT)
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

mtype = { nothing, result, withdrawn };

mtype outside = result, inside = nothing;

#ifdef DELETE_WITHOUT_MARK
#define leftOver nothing
#else
#define leftOver withdrawn
#endif
#ifdef TRUST_ANY_ANSWER
#define isConfirmed wasSent
#else
#define isConfirmed (wasSent && inside == result)
#endif

active proctype Leader() {
  bool wasSent;
end:
  do
  :: outside == result -> wasSent = true; if :: inside = result :: skip fi
  :: isConfirmed -> outside = leftOver
  :: wasSent = false
  od
}

active proctype Retry() {
  bool wasClear;
  mtype fromOutside, fromInside;
  wasClear = (outside != result);
  if
  :: fromOutside = outside; fromInside = inside
  :: fromInside = inside; fromOutside = outside
  fi;
  promise(ONCE, fromOutside != nothing || fromInside != nothing);
  promise(KEPT, !wasClear || fromInside == result)
}
