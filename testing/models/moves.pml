/*
 * Replicas that are created, moved and deleted as the cluster map directs, with the restart gate.
 *
 * A group has one replica in each of the regions a, b and c. Regions a and b have two stores each,
 * and the map moves the replica from the first to the second and back. A move may also be called
 * off. One disk, at any moment, becomes empty or goes back to any earlier state, and that may
 * bring back a replica that had been deleted. With DISK_FAULTS, so many disks do, provided that each
 * leaves some voter with the whole log. With MISSING_VOLUMES they only become empty, but they may
 * take every copy with them: the group must then stop. With FORMER_LOGS, a replica may instead
 * lose only its checkpoint. It starts empty, but can still pass on the log that it has set aside,
 * and that may be the only whole log.
 *
 * Elections, commits and rounds of probes are single steps here, and logs hold only committed
 * entries, so a log is just its length. joint.pml and restart.pml look inside those steps. Each
 * entry stands for the writes around it as well.
 *
 * With SHRINK, a leader may at any time drop any other voter of three, whatever the map says. That
 * covers every old map and every wrong suspicion. Two voters change only by gaining a third.
 * Instead of the disk fault, a replica may be lost for good. If it was one of two voters, an
 * operator vouches for the other. With SURVIVOR_TAKES_OVER, one of two voters needs no operator for
 * that, and its partner may only be cut off. With VOUCH_AT_GATE, another replica then loses its
 * checkpoint, and an operator vouches at any gate once its former log has been passed on. With
 * VOUCH_FOR_A_COPY, voters become empty as long as any replica that the map lists has the whole log,
 * and an operator vouches at any gate that has heard from all. That replica may be in neither set of
 * a joint configuration, or with LEARNER a learner. The operator may also copy the highest log to
 * another replica's disk, and its holder may lend it entry by entry.
 *
 * With SAME_IDENTITY, a store that is given the replica again uses its old identity. That was the
 * design up to 0476bc1. With TRUST_RESTARTED_PEERS, every answer counts alike, as up to d105f5d5.
 */

#define NOTHING_LOST 1 /* every leader has every committed entry */
#define TWO_REGIONS 2  /* no two voters of one set are in the same region */
#define NONE_RETIRED 4 /* the map lists every voter */
#define COPY_COUNTS 8  /* without moves, no gate waits for a former log that a member has in full */
#ifndef PROMISES
#define PROMISES (NOTHING_LOST | TWO_REGIONS | NONE_RETIRED | COPY_COUNTS)
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

/* Replica identities. 0 and 2 are on the store a1, and 1 on a2; 3 and 5 are on b1, and 4 on b2. */
#define REPLICAS 7
#define C 6
#define NOBODY 7
#define only(r) (1 << (r))
#define has(set, r) (((set) & only(r)) != 0)
#define count(s) ((s & 1) + (s >> 1 & 1) + (s >> 2 & 1) + (s >> 3 & 1) + (s >> 4 & 1) + \
                  (s >> 5 & 1) + (s >> 6 & 1))
#if defined(NO_MOVES)
#define mayMove(r) false
#elif defined(RETURNS_TO_A_ONLY)
#define mayMove(r) (r < 2) /* a quicker search, in which the replica in b stays where it is */
#elif defined(NO_RETURNS)
#define mayMove(r) (r == 0 || r == 3) /* both replicas move, but only once */
#else
#define mayMove(r) (r != C && r % 3 != 2)
#endif
#define FOUNDERS (only(0) | only(3) | only(C))
#ifdef LEARNER
#define LEARNERS only(4) /* only for searches in which the replica in b stays where it is */
#else
#define LEARNERS 0
#endif
#ifndef LAST_INDEX
#define LAST_INDEX 5 /* room for two changes of voters */
#endif

#ifdef SAME_IDENTITY
#define successor(r) (r % 3 == 0 -> r + 1 : r - 1)
#else
#define successor(r) (r + 1)
#endif

/* ---- The committed log: for each entry its voters, and its old voters if it is joint ---- */

byte last = 1, voters[LAST_INDEX + 1] = FOUNDERS, oldVoters[LAST_INDEX + 1];
byte leader = 0;

#define isMajority(set, of) (of == 0 || count((set & of)) >= 2)
#define isQuorum(set, index) (isMajority(set, voters[index]) && isMajority(set, oldVoters[index]))

/* ---- The replicas ---- */

byte running = FOUNDERS | LEARNERS, admitted = FOUNDERS | LEARNERS, everRan = FOUNDERS, lost;
byte length[REPLICAS], floor[REPLICAS], former[REPLICAS];
#ifndef DISK_FAULTS
#define DISK_FAULTS 1
#endif
byte diskFaultsLeft = DISK_FAULTS;

#define those(test) (test(0) | test(1) << 1 | test(2) << 2 | test(3) << 3 | test(4) << 4 | \
                     test(5) << 5 | test(6) << 6)
#define isEmpty(r) (length[r] == 0)
#define isWhole(r) (length[r] == last || former[r] == last)
#define isAtFloor(r) (floor[r] == 0)
#define witnesses (admitted & those(isAtFloor))
#if defined(MISSING_VOLUMES)
#define mayForget(r) true
#elif defined(VOUCH_FOR_A_COPY)
#define mayForget(r) (has(running, r) && (running & mapped & those(isWhole) & ~only(r)) != 0)
#elif defined(VOUCH_AT_GATE)
/* Only a replica that has a part of the log can take the rest from a former log. */
#define mayForget(r) (lost != 0 && has(running, r) && \
    count((running & those(isEmpty) & (voters[last] | oldVoters[last]))) == 0 && \
    (running & listed & ~those(isEmpty) & ~only(r)) != 0)
#else
#define mayForget(r) ((those(isWhole) & (voters[last] | oldVoters[last]) & ~only(r)) != 0)
#endif

/* ---- The map: the voters that it wants, and the replicas that it has not retired ---- */

byte members = FOUNDERS, listed = FOUNDERS, leaving = NOBODY, arriving = NOBODY;
#define mapped (listed | LEARNERS)

byte chosen, highest, i; /* scratch: zero between steps */
#define clearScratch chosen = 0; highest = 0; i = 0

inline forget(r) {
  admitted = admitted & ~only(r); length[r] = 0; floor[r] = 0; former[r] = 0;
  leader = (leader == r -> NOBODY : leader)
}

inline move(from, to) {
  printf("the map moves the replica from %d to %d\n", from, to);
  members = members & ~only(from) | only(to); listed = listed | only(to);
  leaving = from; arriving = to
}

inline choose(among) {
  chosen = 0;
  if :: has(among, 0) -> chosen = chosen | only(0) :: skip fi;
  if :: has(among, 1) -> chosen = chosen | only(1) :: skip fi;
  if :: has(among, 2) -> chosen = chosen | only(2) :: skip fi;
  if :: has(among, 3) -> chosen = chosen | only(3) :: skip fi;
  if :: has(among, 4) -> chosen = chosen | only(4) :: skip fi;
  if :: has(among, 5) -> chosen = chosen | only(5) :: skip fi;
  if :: has(among, 6) -> chosen = chosen | only(6) :: skip fi
}

inline catchUp(r) {
  length[r] = last; floor[r] = 0; former[r] = 0
}

/* The leader appends an entry, and the chosen replicas are the ones that get it. */
inline commit(new, old) {
  choose((admitted & (new | old)));
  d_step {
    chosen = chosen | only(leader);
    if
    :: isMajority(chosen, new) && isMajority(chosen, old) ->
       last++; voters[last] = new; oldVoters[last] = old;
       promise(TWO_REGIONS, count((new & 7)) <= 1 && count((new & 56)) <= 1);
       printf("entry %d is committed: voters %x, old voters %x, held by %x\n", last, new, old, chosen);
       for (i : 0 .. REPLICAS - 1) { if :: has(chosen, i) -> catchUp(i) :: else fi }
    :: else
    fi;
    clearScratch
  }
}

#define isSettled (leader != NOBODY && oldVoters[last] == 0)
#define areAllMembers(set) ((set & ~members) == 0)

/* VoterChanges.next */
#define mayChange (count(voters[last]) == 3 || areAllMembers(voters[last]))

/* Planner.noteLeaders */
#ifdef END_MOVE_OF_ANY_TWO
#define isMoveOver (voters[last] == members || count(voters[last]) == 2)
#else
#define isMoveOver (areAllMembers(voters[last]) && has(voters[last], arriving))
#endif

#define dropVoter(r) atomic { \
    isSettled && count(voters[last]) == 3 && has(voters[last], r) && r != leader && last < LAST_INDEX -> \
    present = voters[last]; commit((present & ~only(r)), present); present = 0 }

proctype Group() {
  byte present;
  do
  /* LeaderDuties: the newcomer must have been let in, and the leader must be staying. */
  :: atomic {
       leader != NOBODY && oldVoters[last] == 0 && voters[last] != members && last < LAST_INDEX &&
       mayChange && has(members, leader) && (members & ~voters[last] & ~admitted) == 0 ->
       present = voters[last]; commit(members, present); present = 0
     }
  :: atomic {
       leader != NOBODY && oldVoters[last] != 0 && last < LAST_INDEX ->
       present = voters[last]; commit(present, 0); present = 0
     }
#ifdef SHRINK
  :: dropVoter(0) :: dropVoter(1) :: dropVoter(2) :: dropVoter(3) :: dropVoter(4) :: dropVoter(5)
  :: dropVoter(C)
#endif
#ifdef PLAIN_ENTRIES
  :: atomic { isSettled && last < LAST_INDEX -> present = voters[last]; commit(present, 0); present = 0 }
#endif
  /* Planner.noteLeaders and ReplicaIds: the move is over, and whoever is not a member is retired. */
  :: d_step {
       leaving != NOBODY && isSettled && isMoveOver ->
       printf("the map retires %d\n", leaving);
       listed = members; leaving = NOBODY; arriving = NOBODY;
       promise(NONE_RETIRED, (voters[last] & ~listed) == 0)
     }
  /* StalledMoves and Evacuation: the move is called off. */
  :: d_step { leaving != NOBODY -> i = leaving; chosen = arriving; move(chosen, i); clearScratch }
  od
}

/* RestartGate.silentVoters, for one set of voters. */
#define hasHeardEnough(set) (count((set & ~chosen)) < 2)

/* ProbeRound.hasWitnesses: no quorum is left without a peer that cannot have forgotten anything. */
#define hasWitnessesIn(set) (count((set & ~(chosen & sure))) < 2)

/* Without them, it must hear from all whom the map lists. An old disk brings back an old map. */
#ifdef TRUST_SAVED_MAP
#define hasHeardAll(r) ((listed & ~chosen & ~only(r)) == 0 || (FOUNDERS & ~chosen & ~only(r)) == 0)
#elif defined(HEAR_ONLY_VOTERS)
#define hasHeardAll(r) has(listed, r)
#else
#define hasHeardAll(r) (has(listed, r) && (listed & ~chosen & ~only(r)) == 0)
#endif

/* ProbeRound.emptiedQuorum */
#ifdef COUNT_EMPTY_DISKS
#define isEmptied(set) false
#elif defined(IGNORE_LONE_FORMER_LOG)
#define isEmptied(set) (count((set & emptied)) >= 2)
#else
#define isEmptied(set) (count((set & emptied)) >= 2 || canLend(set) || canLend(otherLenders))
#endif
#define hasFormerLog(r) (former[r] > 0)
#define canLend(set) ((set & emptied & those(hasFormerLog)) != 0)

/* A replica may have become a voter by an entry that only its own former log still has. */
#ifdef ONLY_VOTERS_LEND
#define otherLenders 0
#else
#define otherLenders listed
#endif

#ifdef FORMER_LOG_IS_ENOUGH
#define hasLostLog(r) (isEmpty(r) && former[r] == 0)
#else
#define hasLostLog(r) (isEmpty(r) && (former[r] == 0 || former[r] > held))
#endif

#ifdef THIRD_COUNTS_ONLY_BESIDE_EMPTY_DISKS
#define isForgetfulPair(n) (count(voters[n]) == 2 && oldVoters[n] == 0 && (voters[n] & ~those(isEmpty)) == 0)
#elif defined(NEWCOMER_IS_IGNORED)
#define isForgetfulPair(n) (count(voters[n]) == 2 && oldVoters[n] == 0 && (voters[n] & witnesses) == 0)
#else
#define isForgetfulPair(n) (oldVoters[n] == 0 && count((voters[n] & ~witnesses)) >= 2)
#endif
/* Among three, it may go by answers that are out of date, so it may stand at any time. */
#define mayPassOn(n) (isForgetfulPair(n) || count(voters[n]) == 3 && oldVoters[n] == 0)
#define hasAllEntries(r) (length[r] == last)

/* Whose logs count beside a forgetful pair. */
#if defined(THIRD_COUNTS_ONLY_WHILE_PAIR_STAYS)
#define thirdsAt(n) (areAllMembers(voters[n]) -> listed : 0)
#elif defined(LEAVING_THIRD_IS_IGNORED)
#define thirdsAt(n) members
#else
#define thirdsAt(n) listed
#endif

/* UncountedCopies: some log is higher than any that counts toward the floor. */
#ifdef VOUCH_PASSES_OVER_COPIES
#define isCopyLeftOut false
#else
#define isCopyLeftOut (held < highest)
#endif

/* RestartGate.vouch: all that run have answered, and no former log can be passed on further. */
#ifdef VOUCH_AT_GATE
#define lacksEntries(r) (length[r] > 0 && length[r] < last)
#define isVouchedFor(r) (lost != 0 && (listed & ~lost & ~chosen & ~only(r)) == 0 && \
    (those(hasFormerLog) == 0 || (listed & those(lacksEntries)) == 0))
#elif defined(VOUCH_FOR_A_COPY)
#define isVouchedFor(r) (has(listed, r) && (mapped & ~chosen & ~only(r)) == 0 && !isCopyLeftOut)
#else
#define isVouchedFor(r) false
#endif

/* FormerLog.lendTo */
#define lendTo(peer) d_step { \
    length[peer] > 0 && length[peer] < former[r] -> \
    length[peer]++; floor[peer] = (length[peer] >= floor[peer] -> 0 : floor[peer]) }

#ifdef TRUST_RESTARTED_PEERS
#define mayTrustRound(r) true
#else
#define mayTrustRound(r) (hasWitnessesIn(voters[highest]) && hasWitnessesIn(oldVoters[highest]) || \
    hasHeardAll(r) && !isEmptied(voters[highest]) && !isEmptied(oldVoters[highest]))
#endif

/* TwoVoters.pairIn and TwoVoters.threeFor, by the log of this length. */
#define pairAt(n) (count(voters[n]) == 2 -> voters[n] : (count(oldVoters[n]) == 2 -> oldVoters[n] : 0))
#ifdef VOUCH_AMONG_MEMBERS
#define threeAt(n) members
#else
#define threeAt(n) (oldVoters[n] == 0 -> members : voters[n] | oldVoters[n])
#endif

#ifdef SURVIVOR_TAKES_OVER
#define mayGiveUpPartner(r) true
#else
#define mayGiveUpPartner(r) ((pairAt(length[r]) & lost) != 0)
#endif

proctype Replica(byte r) {
  byte three, sure, emptied, holders, held;
  do
#ifdef SHRINK
  :: d_step {
       diskFaultsLeft == DISK_FAULTS && has(running, r) && last > 1 ->
       printf("%d is lost for good\n", r);
#ifdef VOUCH_AT_GATE
       diskFaultsLeft--;
#else
       diskFaultsLeft = 0;
#endif
       lost = only(r); running = running & ~only(r); forget(r)
     }
  /* LoneSurvivor: it stands among three, and its first entry names them. */
  :: atomic {
       has(admitted, r) && floor[r] == 0 && has(pairAt(length[r]), r) &&
       mayGiveUpPartner(r) && has(threeAt(length[r]), r) && last < LAST_INDEX ->
       three = threeAt(length[r]);
       for (i : 0 .. REPLICAS - 1) {
         if
         :: has(admitted, i) && length[i] <= length[r] && floor[i] <= length[r] ->
            chosen = chosen | only(i)
         :: else
         fi
       }
       if
       :: isMajority(chosen, three) ->
          printf("%d is vouched for, and elected by %x, with %d entries of %d\n", r, chosen, length[r], last);
          promise(NOTHING_LOST, length[r] == last);
          leader = r; commit(three, 0); leader = NOBODY
       :: else
       fi;
       three = 0; clearScratch
     }
  /* TwoVoters.threeBesideSurvivor: it needs the survivor's vote, and drops the lost voter. */
  :: atomic {
       has(admitted, r) && floor[r] == 0 && !has(pairAt(length[r]), r) &&
       (pairAt(length[r]) & lost) != 0 && last < LAST_INDEX ->
       three = threeAt(length[r]); holders = pairAt(length[r]) & ~lost | only(r);
       for (i : 0 .. REPLICAS - 1) {
         chosen = (has(admitted, i) && length[i] <= length[r] && floor[i] <= length[r] -> chosen | only(i) : chosen)
       }
       if
       :: (holders & ~(chosen & three)) == 0 ->
          printf("%d is elected by the survivor, with %d entries of %d\n", r, length[r], last);
          promise(NOTHING_LOST, length[r] == last);
          leader = r; commit(holders, three); leader = NOBODY
       :: else
       fi;
       three = 0; holders = 0; clearScratch
     }
#endif
  :: d_step {
       leaving == NOBODY && has(members, r) && mayMove(r) &&
       !has(everRan, successor(r)) -> chosen = successor(r); move(r, chosen); clearScratch
     }
#ifdef SAME_IDENTITY
  :: d_step { leaving == NOBODY && has(members, r) && r % 3 == 1 -> chosen = r - 1; move(r, chosen); clearScratch }
#endif
  :: d_step {
       has(listed, r) && !has(running, r) && !has(lost, r) ->
       printf("%d starts, empty\n", r);
       running = running | only(r); everRan = everRan | only(r)
     }
  :: d_step {
       !has(mapped, r) && has(running, r) ->
       printf("%d is deleted\n", r);
       running = running & ~only(r); forget(r)
     }
  :: atomic {
       diskFaultsLeft > 0 && has(everRan, r) && mayForget(r) ->
       highest = (has(running, r) -> length[r] : last);
       forget(r); diskFaultsLeft--;
       running = running | only(r);
#if !defined(MISSING_VOLUMES) && !defined(VOUCH_AT_GATE) && !defined(VOUCH_FOR_A_COPY)
       do :: length[r] < highest -> length[r]++ :: break od;
#endif
#if defined(VOUCH_FOR_A_COPY)
       leader = NOBODY; /* or its last report could retire the only copy */
#elif defined(VOUCH_AT_GATE)
       former[r] = highest;
#elif defined(FORMER_LOGS)
       if :: isEmpty(r) -> former[r] = highest :: skip fi;
#endif
       printf("%d restarts from a disk with %d entries\n", r, length[r]);
       clearScratch
     }
#ifdef FORMER_LOGS
  :: lendTo(0) :: lendTo(3) :: lendTo(C)
#endif
#ifdef VOUCH_FOR_A_COPY
  :: d_step {
       leader == NOBODY && has(running, r) && has(listed, r) && !has(admitted, r) && length[r] < last &&
       (running & mapped & those(isWhole)) != 0 ->
       printf("an operator copies the highest log to %d\n", r);
       length[r] = last
     }
  /* LogLender, at any time without a leader. */
  :: d_step {
       leader == NOBODY && has(running, r) && has(listed, r) && length[r] > 0 && length[r] < last &&
       (running & mapped & those(isWhole)) != 0 ->
       printf("%d is lent an entry\n", r);
       length[r]++; floor[r] = (length[r] >= floor[r] -> 0 : floor[r])
     }
#endif
#ifdef VOUCH_AT_GATE
  :: lendTo(1) :: lendTo(2) :: lendTo(4)
  /* An empty log names no voters, so its replica stands among the map's members. */
  :: d_step {
       has(members, r) && isMajority((witnesses & those(isEmpty)), members) ->
       printf("a leader is elected with an empty log\n");
       promise(NOTHING_LOST, false)
     }
#endif
  /*
   * ForgetfulPair: a member without a vote stands as a partial voter, for which it needs two voters,
   * and passes its log on. Every quorum of the entry that it adds has a quorum of those voters.
   */
  :: d_step {
       has(admitted, r) && floor[r] == 0 && has(listed, r) && mayPassOn(length[r]) ->
       for (i : 0 .. REPLICAS - 1) {
         chosen = (has(admitted, i) && length[i] < length[r] && floor[i] <= length[r] -> chosen | only(i) : chosen)
       }
       if
       :: isQuorum(chosen, length[r]) ->
          printf("%d passes on %d entries of %d\n", r, length[r], last);
          promise(NOTHING_LOST, length[r] == last);
          for (i : 0 .. REPLICAS - 1) { if :: has((voters[last] & chosen), i) -> catchUp(i) :: else fi }
       :: else
       fi;
       clearScratch
     }
  /* The gate hears from the chosen replicas, and goes by the voters of the highest log. */
  :: atomic {
       has(running, r) && !has(admitted, r) ->
       choose((running & ~only(r)));
       d_step {
         highest = length[r]; sure = witnesses;
         for (i : 0 .. REPLICAS - 1) {
           if :: has(chosen, i) && length[i] > highest -> highest = length[i] :: else fi
         }
         /* ProbeRound.highestAmongVoters */
         holders = chosen & (voters[highest] | oldVoters[highest] | (isForgetfulPair(highest) -> thirdsAt(highest) : 0));
         held = length[r];
         for (i : 0 .. REPLICAS - 1) { held = (has(holders, i) && length[i] > held -> length[i] : held) }
         emptied = those(hasLostLog);
         if
         :: highest > 0 && hasHeardEnough(voters[highest]) && hasHeardEnough(oldVoters[highest]) &&
            mayTrustRound(r) || isVouchedFor(r) ->
            printf("%d hears from %x, and is let in\n", r, chosen);
            floor[r] = (held > length[r] -> held : 0);
            admitted = admitted | only(r)
         :: else ->
#ifdef NO_MOVES
            promise(COPY_COUNTS, !hasHeardAll(r) || (members & those(hasAllEntries)) == 0 || !canLend(members));
#endif
            skip
         fi;
         sure = 0; emptied = 0; holders = 0; held = 0; clearScratch
       }
     }
  :: d_step { leader != NOBODY && has(admitted, r) && has(mapped, r) -> catchUp(r) }
  :: d_step {
       has(admitted, r) && floor[r] == 0 && has((voters[length[r]] | oldVoters[length[r]]), r) ->
       chosen = 0;
       for (i : 0 .. REPLICAS - 1) {
         if
         :: has(admitted, i) && length[i] <= length[r] && floor[i] <= length[r] ->
            chosen = chosen | only(i)
         :: else
         fi
       }
       if
       :: isQuorum(chosen, length[r]) ->
          printf("%d is elected by %x, with %d entries of %d\n", r, chosen, length[r], last);
          promise(NOTHING_LOST, length[r] == last);
          leader = r
       :: else
       fi;
       clearScratch
     }
  od
}

init {
  byte r;
  atomic {
    length[0] = 1; length[3] = 1; length[C] = 1;
    for (r : 0 .. REPLICAS - 1) { run Replica(r) }
    run Group()
  }
}
