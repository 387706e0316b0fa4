/*
 * Whose map a new node takes (SeedAnswers), when the old cluster is lost and one of its nodes has
 * come back at the address of seed 2.
 *
 * Seeds 0 and 1 await a restore, and get the new cluster's map at any time. They answer in any
 * order, and an answer may be old. One of them answers before the node has lost patience: if
 * neither does, the node sees just what it would see beside the last running seed of a sound cluster.
 *
 * With KNOWS_ID the node was given the new cluster's id, and needs neither assumption: with
 * ANY_SEEDS, old nodes may be at every address, and any seed may stay silent.
 */

#define NO_OLD_MAP 1
#ifndef PROMISES
#define PROMISES NO_OLD_MAP
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

#define SILENT 0
#define AWAITS_RESTORE 1
#define NEW 2
#define OLD 3

byte said[3];
bool hasLostPatience;

#define count(what) ((said[0] == what) + (said[1] == what) + (said[2] == what))

#ifdef IGNORE_SEEDS_FLAG
#define isRestoreAwaited false
#else
#define isRestoreAwaited (count(AWAITS_RESTORE) > 0)
#endif

#ifdef IGNORE_OTHER_CLUSTER
#define doSeedsDisagree false
#else
#define doSeedsDisagree (count(NEW) > 0 && count(OLD) > 0)
#endif

#ifdef TAKE_FIRST_ANSWER
#define hasWaited true
#else
#define hasWaited (count(SILENT) == 0 || hasLostPatience)
#endif

#ifdef KNOWS_ID
#define mayTake(cluster) (count(cluster) > 0 && (cluster) == NEW)
#else
#define mayTake(cluster) (count(cluster) >= 2 || \
    count(cluster) == 1 && hasWaited && !isRestoreAwaited && !doSeedsDisagree)
#endif

active proctype Node() {
  do
  :: said[0] = AWAITS_RESTORE
  :: said[0] = NEW
  :: said[1] = AWAITS_RESTORE
  :: said[1] = NEW
  :: said[2] = OLD
#ifdef ANY_SEEDS
  :: said[0] = OLD
  :: said[1] = OLD
  :: hasLostPatience = true
#endif
  :: d_step { said[0] != SILENT || said[1] != SILENT -> hasLostPatience = true }
  :: d_step { mayTake(OLD) -> promise(NO_OLD_MAP, false) }
  od
}
