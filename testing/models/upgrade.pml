/*
 * The upgrade that stops the cluster: the two releases never share its groups between them.
 *
 * Nodes 0 to 2 are a shard's stores. Each may restart on either release at any time, or stay away
 * for good, and one comes back with its disk from before the upgrade. A store migrates its files in
 * two steps, and may crash between them. Maps and reports arrive late.
 *
 * The coordinators' group is one log, which either release may lead, since nothing in it has a new
 * form before the commit point. An entry that is logged may be dropped, or committed by a leader of
 * the old release. Only the new release plans the next.
 *
 * A replica that has restarted takes part once it has heard from both of its peers: that is the
 * restart gate. As in formats.pml, the last report from before the loss of a disk has lapsed.
 */

#define ONE_RELEASE 1 /* once a store has begun to migrate, the old release has no quorum */
#define WAY_BACK 2    /* before the commit point, the old release can open every disk */
#define READABLE 4    /* no release serves from files that are not wholly in its own form */
#ifndef PROMISES
#define PROMISES (ONE_RELEASE | WAY_BACK | READABLE)
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

/* The versions of the map. Committing REQUIRED is the commit point. */
#define BEFORE 0
#define REQUIRED 1
#define IN_USE 2

#define OLD 0
#define HALF 1
#define NEW 2

#define count(flags) (flags[0] + flags[1] + flags[2])
#define servesOld(n) (release[n] == OLD && isAdmitted[n])
#define canAnswer(n, mine) (release[n] == mine && (mine == OLD || isOpen[n]))

byte map, logged, copy[3], release[3], files[3];
bool isMarked[3], isOpen[3], isAdmitted[3] = true, reportedNew[3], reportedRequired[3];
bool areCoordinatorsNew, hasMigrated, hasLostDisk;

#ifdef ASKS_NO_STORE
#define enough(flags) true
#else
#define enough(flags) (count(flags) >= 2)
#endif

inline check() {
  promise(ONE_RELEASE, !hasMigrated || servesOld(0) + servesOld(1) + servesOld(2) < 2);
  promise(WAY_BACK, map > BEFORE || (!hasMigrated && count(isMarked) == 0))
}

active proctype coordinators() {
  do
  :: areCoordinatorsNew = !areCoordinatorsNew
#ifdef ONE_STEP
  :: d_step { areCoordinatorsNew && logged == BEFORE && enough(reportedNew) -> logged = IN_USE }
#else
  :: d_step { areCoordinatorsNew && logged == BEFORE && enough(reportedNew) -> logged = REQUIRED }
  :: d_step { areCoordinatorsNew && map == REQUIRED && enough(reportedRequired) -> logged = IN_USE }
#endif
  :: map = logged
  :: logged = map
  od
}

inline restartOn(which) {
  release[me] = which; isAdmitted[me] = false; isOpen[me] = false
}

#ifdef MIGRATES_AT_START
#define mayMigrate true
#else
#define mayMigrate (copy[me] == IN_USE)
#endif

active [3] proctype store() {
  byte me = _pid - 1, left = _pid % 3, right = (_pid + 1) % 3;
  do
  :: d_step { restartOn(NEW) }
#ifdef FOLDER_IS_NOT_MARKED
  :: d_step { restartOn(OLD); promise(READABLE, files[me] == OLD) }
#else
  :: d_step { !isMarked[me] -> restartOn(OLD); promise(READABLE, files[me] == OLD) }
#endif
  :: d_step {
       !hasLostDisk -> hasLostDisk = true; restartOn(OLD);
       copy[me] = BEFORE; files[me] = OLD; isMarked[me] = false;
       reportedNew[me] = false; reportedRequired[me] = false
     }
  :: d_step { release[me] == NEW && copy[me] < map -> copy[me] = map; isMarked[me] = true; check() }
  :: d_step { release[me] == NEW -> reportedNew[me] = true; reportedRequired[me] = isMarked[me] }
  :: d_step { release[me] == OLD -> reportedNew[me] = false }
  :: d_step { release[me] == NEW && mayMigrate && files[me] < NEW -> files[me]++; hasMigrated = true; check() }
#ifdef MIGRATES_ONLY_ONCE
  :: d_step { release[me] == NEW && files[me] > OLD -> isOpen[me] = true; promise(READABLE, files[me] == NEW) }
#else
  :: d_step { release[me] == NEW && files[me] == NEW -> isOpen[me] = true }
#endif
  :: d_step {
       canAnswer(me, release[me]) && canAnswer(left, release[me]) && canAnswer(right, release[me]) ->
       isAdmitted[me] = true; check()
     }
  od
}
