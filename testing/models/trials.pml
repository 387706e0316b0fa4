/*
 * Trial leases: a read of a name that was never written runs beside no other turn of that name.
 *
 * Two hosts want to read the name, and a writer wants to put it to use. Two replicas each keep the
 * lease in memory. One leads, and may lose what it has proposed. The other applies the log late, may
 * restart from a table that has forgotten the lease, and takes over once it has applied all.
 *
 * There are no clocks here, since leases.pml covers them. A replica may take a lease as run out
 * only once its host has ceased to rely on it, and a turn whose lease has lapsed does not count.
 */

#define P0 1 /* no turn runs beside a trial */
#ifndef PROMISES
#define PROMISES P0
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

#define NOBODY 2
#define UNKNOWN 3
#define MOST_ENTRIES 5
#define other (1 - h)

mtype = { take, release, create, idle, asking, running, done };

mtype kind[MOST_ENTRIES], host[2] = idle;
byte about[MOST_ENTRIES], committed, proposed, applied[2], holder[2] = NOBODY, leader;
bool isInUse, isRelied[2];

inline propose(what, who) { kind[proposed] = what; about[proposed] = who; proposed++ }

inline note(r, what, who) {
  if
  :: what == take -> holder[r] = who
  :: what == release && holder[r] == who -> holder[r] = NOBODY
  :: else
  fi
}

#ifdef HEED_ONLY_WHEN_APPLIED
#define heed(what, who) skip
#else
#define heed(what, who) note(leader, what, who)
#endif

active [2] proctype Host() {
  byte h = _pid;
  do
  :: d_step { host[h] == idle -> host[h] = asking; isRelied[h] = true }
  :: d_step {
       /* The question reaches the leader, perhaps again, and perhaps after the host gave up. */
       host[h] != idle && proposed < MOST_ENTRIES && (holder[leader] == NOBODY || holder[leader] == h) ->
       heed(take, h); propose(take, h)
     }
  :: d_step { host[h] == asking || host[h] == running -> host[h] = done; isRelied[h] = false }
  :: d_step {
       host[h] == done && proposed < MOST_ENTRIES && holder[leader] == h ->
       heed(release, h); propose(release, h)
     }
  od
}

active proctype Writer() {
  atomic {
#ifdef WRITER_IGNORES_LEASE
    proposed < MOST_ENTRIES ->
#else
    proposed < MOST_ENTRIES && holder[leader] == NOBODY ->
#endif
    propose(create, 0)
  }
}

active proctype Group() {
  byte h, r, elections, restarts;
  do
  :: d_step {
       committed < proposed -> h = about[committed];
       if
       :: kind[committed] == create ->
          isInUse = true; promise(P0, host[0] != running && host[1] != running)
       :: kind[committed] == take && host[h] == asking && !isInUse ->
          host[h] = running; promise(P0, host[other] != running)
       :: else
       fi;
#ifdef HEED_ONLY_WHEN_APPLIED
       note(leader, kind[committed], h);
#endif
       committed++; applied[leader] = committed; h = 0
     }
  :: d_step {
       applied[1 - leader] < committed -> r = 1 - leader;
#ifndef LEASE_NOT_LOGGED
       if
       :: holder[r] != UNKNOWN -> note(r, kind[applied[r]], about[applied[r]])
       :: else
       fi;
#endif
       applied[r]++; r = 0
     }
  :: d_step {
       elections < 2 && applied[1 - leader] == committed ->
       proposed = committed; leader = 1 - leader; elections++
     }
#ifdef NO_WAIT_AFTER_START
  :: d_step { restarts < 2 -> holder[1 - leader] = NOBODY; restarts++ }
#else
  :: d_step { restarts < 2 -> holder[1 - leader] = UNKNOWN; restarts++ }
#endif
  :: atomic {
       select(r : 0 .. 1);
       if
       :: holder[r] < NOBODY && !isRelied[holder[r] % 2] -> holder[r] = NOBODY
       :: holder[r] == UNKNOWN && !isRelied[0] && !isRelied[1] -> holder[r] = NOBODY
       :: else
       fi;
       r = 0
     }
  od
}
