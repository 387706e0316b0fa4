/*
 * What a replica's gate passes on (Testimony.Hearsay), among three voters.
 *
 * Disks go back or become empty, even if they take the last copy of an entry with them. The group
 * cannot always tell. But it must not go on while a voter that has kept running has heard of the
 * entry, either as committed or from a voter that is now empty.
 *
 * As in moves.pml, a log is just its length, and elections and rounds of probes are single steps.
 * With both KEEP_COMMIT and KEEP_FLOOR, gates pass nothing on, as in ac941e04.
 */

#define NOTHING_LOST 1
#ifndef PROMISES
#define PROMISES NOTHING_LOST
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

#define LAST_INDEX 3
#define max(a, b) (a > b -> a : b)
#define highest(of) max(of[0], max(of[1], of[2]))
#define count(of) (of[0] + of[1] + of[2])
#define next(r) ((r + 1) % 3)
#define third(r) ((r + 2) % 3)

byte last = 1, restartsLeft = 3;
byte length[3] = 1, commit[3], floor[3], heardCommit[3];
bool admitted[3] = true, emptied[3];

/* The most that any voter could have told this one was missing, when it was let in. */
byte couldKnow[3];

#define isWitness(r) (admitted[r] && floor[r] == 0)
#define backs(voter, r) (admitted[voter] && length[voter] <= length[r] && floor[voter] <= length[r])

#ifdef KEEP_COMMIT
#define knownCommit highest(commit)
#else
#define knownCommit max(highest(commit), highest(heardCommit))
#endif

/* ProbeRound.emptiedBelowAFloor */
#define floorBeside(r) (emptied[next(r)] || emptied[third(r)] -> floor[r] : 0)
#define floorAtRisk max(floorBeside(0), max(floorBeside(1), floorBeside(2)))
#ifdef KEEP_FLOOR
#define isFloorLost false
#else
#define isFloorLost (floorAtRisk > highest(length))
#endif

inline catchUp(who, index) {
  length[who] = index;
  if
  :: index >= floor[who] -> floor[who] = 0; heardCommit[who] = 0; emptied[who] = false
  :: else
  fi
}

inline lead(voter) {
  printf("%d is elected by %d, with %d entries of %d\n", r, voter, length[r], last);
  promise(NOTHING_LOST, length[r] >= couldKnow[voter]);
  if
  :: length[r] == last ->
     last = (last < LAST_INDEX -> last + 1 : last);
     catchUp(r, last); catchUp(voter, last); commit[r] = last
  :: else /* Nobody could tell, and the model goes no further. */
  fi
}

active [3] proctype Replica() {
  byte r = _pid;
  do
  :: d_step { isWitness(r) && backs(next(r), r) -> lead(next(r)) }
  :: d_step { isWitness(r) && backs(third(r), r) -> lead(third(r)) }
  :: atomic {
       restartsLeft > 0 ->
       restartsLeft--;
       admitted[r] = false; floor[r] = 0; heardCommit[r] = 0; commit[r] = 0; couldKnow[r] = 0;
       do :: length[r] > 0 -> length[r]-- :: break od;
       emptied[r] = emptied[r] || length[r] == 0;
       printf("%d restarts with %d entries\n", r, length[r])
     }
  :: d_step {
       !admitted[r] && (isWitness(next(r)) && isWitness(third(r)) ||
         count(emptied) < 2 && knownCommit <= highest(length) && !isFloorLost) ->
       printf("%d is let in\n", r);
       couldKnow[r] = max(highest(heardCommit), floorAtRisk);
       heardCommit[r] = knownCommit; floor[r] = highest(length); admitted[r] = true;
       catchUp(r, length[r])
     }
  od
}
