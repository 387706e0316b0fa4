/*
 * One change of voters by joint consensus, with votes and acknowledgements in flight, while any
 * one replica restarts from an empty or older disk.
 *
 * The voters change from A, B and LEAVING to A, B and ARRIVING. A replica is a "partial voter"
 * while its log ends in the joint configuration and it is in only one of the two sets. A restart
 * gate may never hear of such a replica, so VoterChange has rules for it. This model shows that
 * each of them is needed.
 *
 * With SHRINK nobody arrives, so A and B are left as the only voters. With GROW nobody leaves, so
 * they get a third voter again. A majority is two replicas in a set of either size.
 *
 * A leader writes one entry with the configuration that it found, and one for each further stage.
 * An entry is one bit, numbered by term and stage, and a log is a set of entries. Comparing two
 * logs as numbers orders them as Raft does. A vote or an acknowledgement reaches its receiver at
 * once, which may then act on it at any later time.
 */

#define ONE_LEADER 1   /* a term has at most one leader */
#define NOTHING_LOST 2 /* every later leader has every committed entry */
#define ELECTABLE 4    /* whichever one replica is down, the others can elect a leader */
#ifndef PROMISES
#define PROMISES (ONE_LEADER | NOTHING_LOST | ELECTABLE)
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

#ifndef LAST_TERM
#define LAST_TERM 3
#endif
#define A 0
#define B 1
#define LEAVING 2
#define ARRIVING 3
#define NOBODY 4
#define only(n) (1 << (n))
#define has(set, n) (((set) & only(n)) != 0)
#define max(a, b) (a > b -> a : b)

#define OLD 0
#define JOINT 1
#define NEW 2
#ifdef GROW
#define OLD_VOTERS 3
#else
#define OLD_VOTERS 7
#endif
#ifdef SHRINK
#define NEW_VOTERS 3
#else
#define NEW_VOTERS 11
#endif
#define exists(r) has((OLD_VOTERS | NEW_VOTERS), r)
#define entry(t, stage) only(3 * (t - 1) + stage)
#define OF_STAGE_JOINT 1170 /* binary 010 010 010 010 */
#define OF_STAGE_NEW 2340   /* binary 100 100 100 100 */
#define stageOf(log) ((log & OF_STAGE_NEW) != 0 -> NEW : ((log & OF_STAGE_JOINT) != 0 -> JOINT : OLD))

#define count(s) ((s & 1) + (s >> 1 & 1) + (s >> 2 & 1) + (s >> 3 & 1))
#define isQuorum(set, stage) \
  ((stage == NEW || count((set & OLD_VOTERS)) >= 2) && (stage == OLD || count((set & NEW_VOTERS)) >= 2))
#define isNamed(r, stage) (stage == JOINT && exists(r) || has((stage == OLD -> OLD_VOTERS : NEW_VOTERS), r))

mtype = { follower, asking, candidate, leader };

byte term[4] = 1;
bool hasVoted[4] = true;
short log[4] = 1;
mtype role[4] = follower;
byte backers[4]; /* pre-votes, votes, or acknowledgements of the leader's last entry */

short committed = 1, committedIn[LAST_TERM + 1]; /* in all, and by the term of the commit */
short firstLog[LAST_TERM + 1]; /* what each term's leader started from, with its own first entry */

#define stage(r) stageOf(log[r])
#define isPartial(r) (stage(r) == JOINT && r >= LEAVING)

/* ---- The gate, of the one replica that restarts ---- */

byte restarted = NOBODY, heard, fencedTerm;
bool admitted = true;
short floor, highestHeard, heardFromPartial[2];

#define takesPart(r) (r != restarted || admitted)
#define mayStand(r) (r != restarted || admitted && floor == 0)
#define mayVote(r, t, theirs) (theirs >= log[r] && (r != restarted || admitted && t > fencedTerm && theirs >= floor))
#define hasHeardEnough(set) (count((set & ~heard)) < 2)

inline follow(r, t) {
  if
  :: t > term[r] -> term[r] = t; hasVoted[r] = false; role[r] = follower; backers[r] = 0
  :: else
  fi
}

inline dropFloorIfReached() {
  floor = (restarted != NOBODY && admitted && log[restarted] >= floor -> 0 : floor)
}

#define onAnswer(peer) d_step { \
    !admitted && exists(peer) && peer != restarted && !has(heard, peer) -> \
    printf("%d hears %d: term %d, log %o\n", restarted, peer, term[peer], log[peer]); \
    heard = heard | only(peer); highestHeard = max(highestHeard, log[peer]); \
    floor = (peer < LEAVING -> max(floor, log[peer]) : floor); \
    heardFromPartial[peer % 2] = (peer < LEAVING -> heardFromPartial[peer % 2] : log[peer]); \
    fencedTerm = max(fencedTerm, term[peer]) }

active proctype Gate() {
  do
  :: onAnswer(A) :: onAnswer(B) :: onAnswer(LEAVING) :: onAnswer(ARRIVING)
  :: d_step {
       !admitted && highestHeard != 0 && (stageOf(highestHeard) == NEW || hasHeardEnough(OLD_VOTERS)) &&
       (stageOf(highestHeard) == OLD || hasHeardEnough(NEW_VOTERS)) ->
       /* RestartGate.highestAmongVoters */
       floor = (isNamed(LEAVING, stageOf(highestHeard)) -> max(floor, heardFromPartial[0]) : floor);
       floor = (isNamed(ARRIVING, stageOf(highestHeard)) -> max(floor, heardFromPartial[1]) : floor);
       highestHeard = 0; heardFromPartial[0] = 0; heardFromPartial[1] = 0;
       printf("%d is let in: term %d, floor %o\n", restarted, fencedTerm, floor);
       admitted = true; heard = 0; follow(restarted, fencedTerm); dropFloorIfReached()
     }
  od
}

/* ---- Raft ---- */

byte i, j, down, willing; /* scratch: zero between steps */
short entries;
bool anyWins;

/* A replica may be sent any beginning of the leader's log. */
inline take(from, beginning) {
  entries = beginning;
#ifndef TAKE_OWN_REMOVAL
  entries = (r == LEAVING && (entries & OF_STAGE_NEW & ~committed) != 0 -> 0 : entries);
#endif
  if
  :: entries != 0 ->
     printf("%d takes log %o from %d\n", r, entries, from);
     follow(r, term[from]); role[r] = follower; backers[r] = 0;
     log[r] = ((entries & ~log[r]) != 0 -> entries : log[r]);
     backers[from] = backers[from] | (entries == log[from] -> only(r) : 0);
     dropFloorIfReached()
  :: else
  fi;
  entries = 0
}

inline checkNothingLost() {
  for (i : 2 .. LAST_TERM) {
    entries = entries | committedIn[i - 1];
    promise(NOTHING_LOST, firstLog[i] == 0 || (entries & ~firstLog[i]) == 0)
  }
  i = 0; entries = 0
}

inline append(nextStage) {
  log[r] = log[r] | entry(term[r], nextStage); backers[r] = only(r);
  printf("%d appends, and has log %o\n", r, log[r])
}

#ifdef PRE_VOTE_LEAVES_NO_TRACE
#define needsPreVotes(r) false
#else
#define needsPreVotes(r) isPartial(r)
#endif

#ifdef PARTIAL_VOTER_COMMITS
#define mayCommit(r) true
#else
#define mayCommit(r) (!isPartial(r))
#endif

/* Raft allows one voter to be added without a joint configuration. The gate does not. */
#ifdef SKIP_JOINT
#define FIRST_STAGE NEW
#else
#define FIRST_STAGE JOINT
#endif

/* LeaderDuties sends the log to a replica that is no voter only after the term's first commit. */
#ifdef FEED_NON_VOTER_AT_ONCE
#define sendsTo(peer) true
#else
#define sendsTo(peer) (r != ARRIVING || stage(peer) != OLD || (log[peer] & ~committed) == 0)
#endif

#define leads(peer) \
  (r != peer && takesPart(r) && role[peer] == leader && term[peer] >= term[r] && sendsTo(peer))
#define onMessagesOf(peer) \
     d_step { \
       r != peer && role[peer] == asking && term[peer] + 1 >= term[r] && \
       mayVote(r, term[peer] + 1, log[peer]) -> \
       follow(r, term[peer] + 1); backers[peer] = backers[peer] | only(r) } \
  :: d_step { \
       r != peer && role[peer] == candidate && mayVote(r, term[peer], log[peer]) && \
       (term[peer] > term[r] || term[peer] == term[r] && !hasVoted[r]) -> \
       printf("%d votes for %d in term %d\n", r, peer, term[peer]); \
       follow(r, term[peer]); hasVoted[r] = true; backers[peer] = backers[peer] | only(r) } \
  :: d_step { leads(peer) -> take(peer, log[peer]) } \
  :: d_step { leads(peer) -> take(peer, (log[peer] & (entry(term[peer], NEW) - 1))) } \
  :: d_step { leads(peer) -> take(peer, (log[peer] & (entry(term[peer], JOINT) - 1))) } \
  :: d_step { leads(peer) -> take(peer, (log[peer] & (entry(term[peer], OLD) - 1))) } \
  :: d_step { takesPart(r) && term[peer] > term[r] -> follow(r, term[peer]) }

proctype Replica(byte r) {
  do
  :: d_step {
       mayStand(r) && needsPreVotes(r) && role[r] != asking && term[r] < LAST_TERM ->
       role[r] = asking; backers[r] = only(r)
     }
  :: d_step {
       mayStand(r) && isNamed(r, stage(r)) && term[r] < LAST_TERM &&
       (!needsPreVotes(r) || role[r] == asking && isQuorum(backers[r], JOINT)) ->
       follow(r, term[r] + 1); hasVoted[r] = true; role[r] = candidate; backers[r] = only(r);
       printf("%d stands in term %d\n", r, term[r])
     }
  :: onMessagesOf(A) :: onMessagesOf(B) :: onMessagesOf(LEAVING) :: onMessagesOf(ARRIVING)
  :: d_step {
       role[r] == candidate && isQuorum(backers[r], stage(r)) ->
       printf("%d leads term %d\n", r, term[r]);
       promise(ONE_LEADER, firstLog[term[r]] == 0);
       role[r] = leader; append(stage(r)); firstLog[term[r]] = log[r]; checkNothingLost()
     }
  :: d_step {
       role[r] == leader && mayCommit(r) && isQuorum(backers[r], stage(r)) ->
       printf("%d commits log %o\n", r, log[r]);
       committed = committed | log[r]; committedIn[term[r]] = log[r]; checkNothingLost();
       if :: stage(r) == JOINT -> append(NEW) :: else fi
     }
  :: d_step {
       role[r] == leader && r != LEAVING && stage(r) == OLD && (log[r] & ~committed) == 0 ->
       append(FIRST_STAGE)
     }
  :: atomic {
       restarted == NOBODY ->
       if
       :: log[r] = 0; term[r] = 0
#ifdef OLDER_DISKS
       :: log[r] = log[r] & (entry(1, JOINT) - 1); term[r] = 1
       :: log[r] = log[r] & (entry(1, NEW) - 1); term[r] = 1
       :: log[r] = log[r] & (entry(2, OLD) - 1); term[r] = 1
       :: skip
#endif
       fi;
       d_step {
         printf("%d restarts with log %o\n", r, log[r]);
         restarted = r; admitted = false; floor = log[r]; highestHeard = log[r]; fencedTerm = term[r];
         hasVoted[r] = false; role[r] = follower; backers[r] = 0
       }
     }
  od
}

#ifdef VOTE_ONLY_FOR_KNOWN_VOTERS
#define considers(voter, r) isNamed(r, stage(voter))
#else
#define considers(voter, r) true
#endif

/* Once the change is committed, the replica that was leaving may have been deleted as well. */
#if defined(SHRINK) || defined(GROW)
#define FIRST_DOWN LEAVING /* two voters cannot do without either of them */
#else
#define FIRST_DOWN A
#endif
#define isUp(r) (exists(r) && r != down && (r != LEAVING || (committed & OF_STAGE_NEW) == 0))

active proctype Progress() {
  do
  :: d_step {
       restarted == NOBODY ->
       for (down : FIRST_DOWN .. ARRIVING) {
         anyWins = false;
         for (i : A .. ARRIVING) {
           willing = 0;
           for (j : A .. ARRIVING) {
             willing = willing | (isUp(j) && log[j] <= log[i] && considers(j, i) -> only(j) : 0)
           }
           anyWins = anyWins || isUp(i) && isNamed(i, stage(i)) && isQuorum(willing, stage(i))
         }
         if :: !anyWins -> printf("without %d, nobody can be elected\n", down) :: else fi;
         promise(ELECTABLE, anyWins)
       }
       down = 0; i = 0; j = 0; willing = 0; anyWins = false
     }
  od
}

init {
  atomic {
    role[A] = leader; backers[A] = OLD_VOTERS; firstLog[1] = 1; committedIn[1] = 1;
    run Replica(A); run Replica(B);
    if :: exists(LEAVING) -> run Replica(LEAVING) :: else fi;
    if :: exists(ARRIVING) -> run Replica(ARRIVING) :: else fi
  }
}
