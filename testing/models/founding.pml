/*
 * How three seeds without a map come by one: Joining, Callers and ClusterFilter.
 *
 * Without RESTORE, the seeds have lost their disks, and a node of their cluster calls one of them
 * before that one has finished listening. With it, the old cluster is lost and the seeds await a
 * restore. An old node calls at any time, or answers at the address of seed 2 in its place.
 *
 * A seed's answer may be used at any later time. A new cluster exists once two seeds are founding
 * it and the third runs a replica, with whichever map, since that answers their restart gates.
 */

#define ONE_CLUSTER 1 /* no cluster is founded beside one that runs */
#define NO_OLD_MAP 2  /* no seed that awaits a restore takes the lost cluster's map */
#ifndef PROMISES
#define PROMISES (ONE_CLUSTER | NO_OLD_MAP)
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

bool hasListened[3], wasCalled[3], isFounding[3], hasOldMap[3];

/* By seed: whether it has ever given the answer on which a cluster may be founded. */
bool hasAgreed[3];

byte calledInTime;

#define count(flags) (flags[0] + flags[1] + flags[2])
#define runsReplica(s) (isFounding[s] || hasOldMap[s])
#define foundsNew(s) (isFounding[s] && !hasOldMap[s])

#ifdef AGREE_WHILE_LISTENING
#define isDoneListening(s) true
#else
#define isDoneListening(s) hasListened[s]
#endif

#if defined(IGNORE_CALLERS) || (defined(RESTORE) && !defined(RESTORE_TAKES_CALLERS))
#define heedsCall(s) false
#else
#define heedsCall(s) (wasCalled[s] && !isFounding[s])
#endif

#if defined(RESTORE) && !defined(ONE_SEED_WILL_DO)
#define SEEDS_NEEDED 2
#else
#define SEEDS_NEEDED 1
#endif

inline takeOldMap(s) {
  printf("%d takes the old map\n", s);
  hasOldMap[s] = true;
#ifdef RESTORE
  promise(NO_OLD_MAP, false)
#endif
}

proctype Seed(byte s) {
  do
  :: d_step { !wasCalled[s] -> printf("an old node calls %d\n", s); wasCalled[s] = true }
  :: d_step { !hasListened[s] && (s != calledInTime || wasCalled[s]) -> hasListened[s] = true }
  :: d_step {
       !hasAgreed[s] && !hasOldMap[s] && isDoneListening(s) && !heedsCall(s) ->
       printf("%d has no map and knows of no cluster\n", s); hasAgreed[s] = true
     }
  :: d_step {
       count(hasAgreed) == 3 && hasListened[s] && !runsReplica(s) && !heedsCall(s) ->
       printf("%d begins to found a cluster\n", s); isFounding[s] = true
     }
  :: d_step { !hasOldMap[s] && hasListened[s] && heedsCall(s) -> takeOldMap(s) }
  :: d_step { !hasOldMap[s] && count(hasOldMap) >= SEEDS_NEEDED -> takeOldMap(s) }
#ifndef RESTORE
  :: d_step {
       foundsNew(s) && foundsNew((s + 1) % 3) && runsReplica((s + 2) % 3) ->
       promise(ONE_CLUSTER, false)
     }
#endif
  od
}

init {
  atomic {
    if
    :: calledInTime = 0
#ifdef RESTORE
    :: calledInTime = 3
    :: printf("an old node is at the address of 2\n"); hasOldMap[2] = true
#endif
    fi;
    run Seed(0); run Seed(1); run Seed(2)
  }
}
