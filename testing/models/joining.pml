/*
 * Whose map a node with an empty folder takes (Joining), when a cluster was lost before it started.
 *
 * The node knows no cluster's id. Its seed may be a process of the lost cluster that has run ever
 * since it founded that, a restarted one with an old disk, or an empty one that is ordered to found
 * a new cluster. Any of these may replace another, and a request may be delayed.
 *
 * With KNOWS_ID the node was given the new cluster's id.
 */

#define NO_OLD_MAP 1
#ifndef PROMISES
#define PROMISES NO_OLD_MAP
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

#define NONE 0
#define OLD 1
#define NEW 2

#define NEVER 255
#define NODE_STARTS 1
#define LAST_TIME 6

byte now = NODE_STARTS;
byte map = OLD;
byte orderedAt = 0;
/* For how long the node had waited when it sent the request that is on its way. */
byte waited;
bool hasHeardOfNoMap;

#ifdef RESTART_COUNTS_AS_FOUNDING
#define ORDER_OF_A_RESTARTED_SEED now
#else
#define ORDER_OF_A_RESTARTED_SEED NEVER
#endif

#if defined(KNOWS_ID)
#define mayTake (map == NEW)
#elif defined(BELIEVE_SEEDS)
#define mayTake true
#elif defined(BELIEVE_A_SEED_THAT_WAS_EMPTY)
#define mayTake hasHeardOfNoMap
#else
#define mayTake (orderedAt != NEVER && now - orderedAt < waited)
#endif

active proctype World() {
  do
  :: d_step { now < LAST_TIME -> now++ }
  :: d_step { map = NONE; orderedAt = NEVER }
  :: d_step { map = OLD; orderedAt = ORDER_OF_A_RESTARTED_SEED }
  :: d_step { map == NONE -> map = NEW; orderedAt = now }
  :: waited = now - NODE_STARTS
  :: d_step { map == NONE -> hasHeardOfNoMap = true }
  :: d_step { map != NONE && mayTake -> promise(NO_OLD_MAP, map == NEW) }
  od
}
