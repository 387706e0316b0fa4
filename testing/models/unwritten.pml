/*
 * How a read of a generated name that was never written, a trial, is kept apart from the heir's start
 * of that object, which the shard hears of only later. standing.pml covers the heir itself.
 *
 * Host 0 may become the heir, and both hosts may read. The shard's answers take any time to arrive.
 * The leader's memory of trial leases is one variable, since a new leader rebuilds it from the log.
 * A renewal counts as a new grant, since a deposed leader that answers a look has not heard of it.
 */

#define NOBODY 2
#define P0 1 /* no read of empty state runs beside the object, or after its start */
#ifndef PROMISES
#define PROMISES P0
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

mtype = { idle, asking, answered, running };

bool hasShare, isInUse;
byte trialHolder = NOBODY;

mtype object = idle, trial[2] = idle;

#ifdef TRIAL_IGNORES_HEIR
#define heirMakesWay true
#else
#define heirMakesWay (!hasShare || h == 0)
#endif
#ifdef LOOK_IGNORES_TRIAL
#define isOffered true
#else
#define isOffered (trialHolder == NOBODY)
#endif
#ifdef START_BESIDE_OWN_TRIAL
#define mayStart true
#else
#define mayStart (trial[0] == idle)
#endif
#ifdef TRIAL_BESIDE_OWN_OBJECT
#define mayAsk true
#else
#define mayAsk (h != 0 || object != running)
#endif

#define checkOneCopy promise(P0, object != running || trial[0] != running && trial[1] != running)

active [2] proctype Reader() {
  byte h = _pid;
end:
  do
  :: d_step { trial[h] == idle && mayAsk -> trial[h] = asking }
  :: d_step { trial[h] == asking && isInUse -> trial[h] = idle }
  :: d_step { trial[h] == asking && !isInUse && trialHolder == NOBODY && heirMakesWay -> trialHolder = h; trial[h] = answered }
  :: d_step { trial[h] == answered -> trial[h] = running; checkOneCopy }
  :: d_step { trial[h] == running -> trial[h] = idle }
  :: d_step { trialHolder == h && (trial[h] == idle || trial[h] == asking) -> trialHolder = NOBODY }
  od
}

active proctype Heir() {
end:
  do
  :: d_step { !hasShare -> hasShare = true }
  /* Giving up follows any claim in the log, and voids the answer to a look. */
  :: d_step { hasShare && (object != running || isInUse) -> hasShare = false; object = (object == running -> running : idle) }
  :: d_step { object == idle && hasShare && !isInUse && isOffered -> object = answered }
  :: d_step { object == answered -> object = (mayStart -> running : idle); checkOneCopy }
  :: d_step { object == running -> isInUse = true }
  od
}
