/*
 * How a cluster is founded (Founding), and how coordinators that have lost only their saved maps
 * open their group again (Joining).
 *
 * Two runs of init go on at once. Each hears from the three seeds, and then sends each an order
 * that names the process which answered. An answer or an order may be used at any later time, and a
 * run may stop anywhere or start again. A seed may restart, with its disk or with an empty one.
 *
 * Raft and the restart gate are one step here: once all three seeds run a replica, and no log has
 * a map, the first map of any founder may be committed on two of them.
 *
 * With KNOWN, seed 2 has the id of an older cluster throughout. With REOPEN it also has that
 * cluster's replica of the map, whose log has been lost. With NO_INIT, nobody runs init.
 */

#define ONE_CLUSTER 1    /* each cluster needs an init that has heard every seed since the last one */
#define KNOWN_ID_HOLDS 2 /* none is founded while a seed knows one */
#ifndef PROMISES
#define PROMISES (ONE_CLUSTER | KNOWN_ID_HOLDS)
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

#define MOST_RESTARTS 3

byte process[3] = 1, restarts;
bool hasLog[3], hasMap[3], runsReplica[3], hasFirstMap[3];

/* By run and seed: the process that has said that it knows no cluster, or 0. */
byte heard[6];
#define heardBy(r, s) heard[3 * (r) + (s)]

/* Only for the promises: whether a cluster has been founded since these were decided on. */
bool isRunSpent[2], isOrderFresh[3];

#define count(flags) (flags[0] + flags[1] + flags[2])

#if defined(KNOWN) || defined(REOPEN)
#define hasId(s) ((s) == 2)
#else
#define hasId(s) false
#endif

#ifdef IGNORE_KNOWN_ID
#define knowsCluster(s) hasMap[s]
#else
#define knowsCluster(s) (hasMap[s] || hasId(s))
#endif

#define answers(r) ((heardBy(r, 0) > 0) + (heardBy(r, 1) > 0) + (heardBy(r, 2) > 0))
#ifdef TWO_SEEDS_WILL_DO
#define mayOrder(r) (answers(r) >= 2)
#else
#define mayOrder(r) (answers(r) == 3)
#endif

#ifdef ORDER_FOR_ANY_PROCESS
#define isMeant(r, s) true
#else
#define isMeant(r, s) (heardBy(r, s) == process[s])
#endif

#define hear(r, s) d_step { !heardBy(r, s) && !knowsCluster(s) -> heardBy(r, s) = process[s] }

#define order(r, s) d_step { \
    mayOrder(r) && isMeant(r, s) && !knowsCluster(s) && !runsReplica[s] -> \
    printf("%d takes the order of run %d\n", s, r); \
    runsReplica[s] = true; hasFirstMap[s] = true; isOrderFresh[s] = !isRunSpent[r] }

proctype Run(byte r) {
  do
  :: hear(r, 0)
  :: hear(r, 1)
  :: hear(r, 2)
  :: order(r, 0)
  :: order(r, 1)
  :: order(r, 2)
  :: d_step { heardBy(r, 0) = 0; heardBy(r, 1) = 0; heardBy(r, 2) = 0; isRunSpent[r] = false }
  od
}

inline restart(s) {
  restarts++; process[s]++;
  runsReplica[s] = hasMap[s]; hasFirstMap[s] = false; isOrderFresh[s] = false
}

proctype Seed(byte s) {
  do
  :: d_step { restarts < MOST_RESTARTS -> printf("%d restarts\n", s); restart(s) }
  :: d_step {
       restarts < MOST_RESTARTS -> printf("%d restarts with an empty disk\n", s);
       hasLog[s] = false; hasMap[s] = false; restart(s)
     }
  :: d_step {
       hasFirstMap[s] && count(runsReplica) == 3 && count(hasLog) == 0 && count(hasMap) == 0 ->
       printf("%d founds a cluster\n", s);
       promise(ONE_CLUSTER, count(isOrderFresh) > 0);
       promise(KNOWN_ID_HOLDS, !hasId(2));
       hasLog[s] = true; hasLog[(s + 1) % 3] = true;
       isOrderFresh[0] = false; isOrderFresh[1] = false; isOrderFresh[2] = false;
       isRunSpent[0] = mayOrder(0); isRunSpent[1] = mayOrder(1)
     }
  :: d_step { runsReplica[s] && !hasLog[s] && count(hasLog) > 0 -> hasLog[s] = true }
  :: d_step {
       !hasMap[s] && (count(hasMap) > 0 || runsReplica[s] && hasLog[s]) ->
       hasMap[s] = true; runsReplica[s] = true
     }
#ifdef KNOWN
  :: d_step { hasId(s) && !runsReplica[s] -> printf("%d rejoins\n", s); runsReplica[s] = true }
#endif
#ifdef REOPEN
  :: d_step {
       !runsReplica[s] -> printf("%d opens the group again\n", s); runsReplica[s] = true;
#ifdef REOPEN_WITH_A_FIRST_MAP
       hasFirstMap[s] = true
#endif
     }
#endif
#ifdef FOUND_AT_START
  :: d_step { !runsReplica[s] && count(hasMap) == 0 -> runsReplica[s] = true; hasFirstMap[s] = true }
#endif
  od
}

init {
  atomic {
    run Seed(0); run Seed(1); run Seed(2);
#ifndef NO_INIT
    run Run(0); run Run(1)
#endif
  }
}
