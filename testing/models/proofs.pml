/*
 * How an heir starts a chosen name that was never written, before its claim is in the log.
 * standing.pml covers the heir itself, and trials.pml the reads that come before the name has a home.
 *
 * Two edges propose different shards for one name, and the directory takes the first. Each shard has
 * one host, which may hold the name's share. The object may then move to and fro. The directory
 * answers with any home that the name has ever had, and a shard's leader may forget that answer at any
 * time, as a new one does. A look is answered by a replica of any age since the share was taken.
 */

#define NOWHERE 2
#define P0 1   /* a turn runs only where the object lives, and on all that it has written */
#define KEPT 2 /* no leader refuses the claim of an object that already runs */
#ifndef PROMISES
#define PROMISES (P0 | KEPT)
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

mtype = { unused, written, forwards, idle, offered, running };

byte home = NOWHERE;
bool wasHome[2];
byte moves;

mtype lease[2] = unused, object[2] = idle;
bool hasShare[2], isProved[2];

/* Whether some replica that may answer a look still shows an empty lease. */
bool mayLookEmpty[2];

#ifdef LOOK_NEEDS_NO_PROOF
#define admitsLook true
#else
#define admitsLook isProved[s]
#endif
#ifdef ARRIVAL_IGNORES_HEIR
#define mayArrive true
#else
#define mayArrive (!hasShare[1 - s])
#endif
#ifdef DEPARTURE_IGNORES_HEIR
#define mayLeave true
#else
#define mayLeave (!hasShare[s])
#endif

active [2] proctype Shard() {
  byte s = _pid;
end:
  do
  :: d_step { home == NOWHERE -> home = s; wasHome[s] = true }
  :: d_step { wasHome[s] -> isProved[s] = true }
  :: d_step { isProved[s] -> isProved[s] = false }

  :: d_step { !hasShare[s] -> hasShare[s] = true; mayLookEmpty[s] = (lease[s] == unused) }
  /* Giving up follows any claim in the log, and voids the answer to a look. */
  :: d_step { hasShare[s] && object[s] != running -> hasShare[s] = false; object[s] = idle }

  :: d_step { object[s] == idle && hasShare[s] && mayLookEmpty[s] && admitsLook -> object[s] = offered }
  :: d_step { object[s] == offered -> object[s] = running; promise(P0, home == s && lease[s] == unused) }
  /* Its claim and first commit are logged. The host's later looks wait for that index. */
  :: d_step { object[s] == running && isProved[s] -> lease[s] = written; object[s] = idle; mayLookEmpty[s] = false }
#ifdef REFUSE_UNPROVED
  :: d_step { object[s] == running && !isProved[s] -> promise(KEPT, false) }
#endif
  /* The batch is held instead, and the directory's answer cannot be that the name has no home. */
  :: d_step { object[s] == running && !isProved[s] -> promise(KEPT, wasHome[s]) }

  :: d_step {
       home == s && moves < 3 && mayLeave && mayArrive ->
       moves++; home = 1 - s; wasHome[1 - s] = true; lease[1 - s] = lease[s]; lease[s] = forwards
     }
  od
}
