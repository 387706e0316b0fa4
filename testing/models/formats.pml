/*
 * Raising the cluster's format: no old build gets data in the new format.
 *
 * Each of three nodes may be upgraded and downgraded at any time, and may come back with an old or
 * empty disk. Maps and reports arrive late. A node passes on what it has received, as a store
 * passes one host's commit to the next host. Node 2 is a host, so its hello is not believed.
 *
 * A node that has lost its disk stores and passes on nothing until it has heard from a sound store.
 * For a store that is the restart gate, and a host needs a shard's leader to get a tenancy.
 * The model assumes that the last report from before such a loss has lapsed by then.
 */

#define UNDERSTOOD 1 /* whoever gets new data can read it */
#ifndef PROMISES
#define PROMISES UNDERSTOOD
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

/* The versions of the map. */
#define BEFORE 0
#define REQUIRED 1
#define IN_USE 2

#define HOST 2
#define all(flags) (flags[0] && flags[1] && flags[2])
#define refuses(a, b) (isMarked[a] && !isNew[b])

byte map, copy[3];
bool isNew[3], isMarked[3], hasNewData[3], isWaiting[3], reportedNew[3], reportedRequired[3];

active proctype coordinator() {
  do
#ifdef ONE_STEP
  :: d_step { map == BEFORE && all(reportedNew) -> map = IN_USE }
#else
  :: d_step { map == BEFORE && all(reportedNew) -> map = REQUIRED }
  :: d_step { map == REQUIRED && all(reportedNew) && all(reportedRequired) -> map = IN_USE }
#endif
  od
}

inline send(to) {
#ifndef HELLO_NAMES_NO_FORMAT
  isMarked[to] = isMarked[to] || (isMarked[me] && me != HOST);
#endif
  isWaiting[to] = isWaiting[to] && me == HOST;
  promise(UNDERSTOOD, isNew[to] || !hasNewData[me]);
  hasNewData[to] = hasNewData[to] || (hasNewData[me] && !isWaiting[to])
}

active [3] proctype node() {
  byte me = _pid - 1, left = _pid % 3, right = (_pid + 1) % 3;
  do
  :: isNew[me] = true
#ifdef FOLDER_IS_NOT_MARKED
  :: d_step { isNew[me] = false; isMarked[me] = false; promise(UNDERSTOOD, !hasNewData[me]) }
#else
  :: d_step { !isMarked[me] -> isNew[me] = false; promise(UNDERSTOOD, !hasNewData[me]) }
#endif
  :: d_step {
       copy[me] = BEFORE; isMarked[me] = false; hasNewData[me] = false;
       isWaiting[me] = true; reportedRequired[me] = false
     }
  :: d_step { copy[me] < map -> copy[me]++; isMarked[me] = isNew[me] }
  :: d_step { reportedNew[me] = isNew[me]; reportedRequired[me] = isMarked[me] && copy[me] >= REQUIRED }
  :: d_step { isMarked[me] && copy[me] == IN_USE -> hasNewData[me] = true }
  :: d_step { !isWaiting[me] && !refuses(me, left) && !refuses(left, me) -> send(left) }
  :: d_step { !isWaiting[me] && !refuses(me, right) && !refuses(right, me) -> send(right) }
  od
}
