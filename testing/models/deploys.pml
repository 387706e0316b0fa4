/*
 * Deploys. A registry numbers them, each shard logs the highest number that it has been told (its
 * mark), and a host starts a turn only if it has the deployment that the shard last named to it.
 *
 * There are two hosts, two shards of which the second is founded at any moment, and one object,
 * which fails over and moves. Hosts restart with their own jars, which are deployment 0.
 * leases.pml shows that a tenancy which is not renewed lapses. Here that is taken as given.
 *
 * NEVER_OLDER  the object never runs a lower deployment than it has run.
 * IN_FORCE     once the command has ended, no turn or trial runs a lower deployment.
 */
#ifndef LAST
#define LAST 1
#endif
#define UNMARKED (-1)
#define AT(host, shard) (2 * (host) + (shard))

short registry, finished, ran;
short mark[2] = UNMARKED;
bool exists[2];
byte home;
short has[2];
short heard[4] = UNMARKED;
bool valid[4];
byte owner = 2;

#define NEVER_OLDER 1
#define IN_FORCE 2
#ifndef PROMISES
#define PROMISES (NEVER_OLDER | IN_FORCE)
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

#ifdef MARK_BEFORE_FOUNDING
#define mayBeMarked(shard) true
#else
#define mayBeMarked(shard) exists[shard]
#endif

inline raise(shard, number) {
  if :: number > mark[shard] -> mark[shard] = number :: else fi
}

proctype residence(byte h; byte s) {
  short read = UNMARKED;
  do
  /* A shard may have a leader, and give tenancies, before the map shows it as founded. */
  :: atomic { heard[AT(h, s)] = mark[s]; valid[AT(h, s)] = true }
  /* The answer to a claim carries the mark too. */
  :: atomic { home == s -> owner = h; heard[AT(h, s)] = mark[s]; valid[AT(h, s)] = true }
  :: has[h] = registry
  /* A shard's first mark comes from a reading that is younger than the shard. */
  :: atomic { mayBeMarked(s) && mark[s] == UNMARKED ->
#ifndef FIRST_MARK_FROM_MEMORY
       has[h] = registry;
#endif
       read = has[h] }
  :: atomic { read != UNMARKED -> raise(s, read); read = UNMARKED }
  :: atomic { heard[AT(h, s)] != UNMARKED -> raise(s, has[h]) }
  :: atomic { owner == h && home == s && valid[AT(h, s)] &&
#if defined(RUN_BEFORE_MARK)
       heard[AT(h, s)] != UNMARKED && heard[AT(h, s)] <= has[h]
#else
       heard[AT(h, s)] == has[h]
#endif
       -> promise(NEVER_OLDER, has[h] >= ran); promise(IN_FORCE, has[h] >= finished); ran = has[h] }
  /* A trial needs no lease of this shard, but some valid tenancy. */
  :: atomic { valid[AT(h, s)] && heard[AT(h, s)] != UNMARKED && heard[AT(h, s)] <= has[h] ->
       promise(IN_FORCE, has[h] >= finished) }
  :: atomic {
       has[h] = 0;
       valid[AT(h, 0)] = false; valid[AT(h, 1)] = false;
       heard[AT(h, 0)] = UNMARKED; heard[AT(h, 1)] = UNMARKED;
       if :: owner == h -> owner = 2 :: else fi }
  od
}

proctype command() {
  bool listed;
  byte i;
  do
  :: registry < LAST ->
     registry++;
     listed = exists[1];
     atomic { raise(0, registry) }
     atomic { if :: listed -> raise(1, registry) :: else fi }
     /* It waits for as long as a tenancy lasts. One that has not heard the mark has then lapsed. */
     atomic {
#ifndef NO_WAIT
       for (i : 0 .. 3) {
         if :: (i % 2 == 0 || listed) && heard[i] < registry -> valid[i] = false :: else fi
       }
#endif
       finished = registry }
  od
}

init {
  atomic {
    exists[0] = true;
    mark[0] = 0;
    run residence(0, 0); run residence(0, 1); run residence(1, 0); run residence(1, 1);
    run command()
  }
  do
  :: exists[1] = true
  :: atomic { exists[1] && (mark[1 - home] != UNMARKED || mark[home] <= 0) ->
#ifndef MOVE_WITHOUT_MARK
       if :: mark[home] > 0 -> raise(1 - home, mark[home]) :: else fi;
#endif
       home = 1 - home; owner = 2 }
  od
}
