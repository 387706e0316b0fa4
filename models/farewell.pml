/*
 * One of two voters stops in order, and the other goes on with the third replica (Farewell).
 *
 * The voters are a and b, and c may lack the entry that left it out. At any moment b says farewell,
 * and its process may run on for as long as it likes. The farewell arrives at any later time, twice,
 * or never. Any replica restarts, and one disk may come back old or empty. With REPLACE, a second
 * process instead starts under a's id with an empty disk, and the first goes on running. Only
 * b and c restart then, once each. By assumption 3, b's gate does not hear the first process of a,
 * but c's gate may.
 *
 * Each leader writes one entry, which names the voters that elected it: two or three. A log is named
 * by the term of its last entry. A round of probes takes one step for each answer, and a vote may be
 * counted long after it was cast. joint.pml has the ordinary way back to three voters, and
 * incarnations.pml has processes whose numbers are out of order.
 */

#define ONE_LEADER 1   /* a term has at most one leader */
#define NOTHING_LOST 2 /* every later leader has every committed entry */
#define NEVER_GOES_ON 4 /* false on purpose: its counterexample shows that a and c do commit */
#ifndef PROMISES
#define PROMISES (ONE_LEADER | NOTHING_LOST)
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

#ifndef RESTARTS
#define RESTARTS 2
#endif
#define LAST_TERM 3
#define A 0
#define B 1
#define C 2
#define SECOND 3 /* the process that replaces a */
#define idOf(p) (p == SECOND -> A : p)
#define at(p, id) (3 * (p) + (id))
#define only(n) (1 << (n))
#define has(set, n) ((set & only(n)) != 0)
#define max(a, b) (a > b -> a : b)

mtype = { follower, candidate, elected, leader }; /* elected: the deciding vote is on its way */

mtype role[4] = follower;
bool running[4], admitted[4];
byte term[4], log[4], floor[4], backer[4];
byte written[LAST_TERM + 1]; /* the terms in the log of a term's leader */
bool namesThree[LAST_TERM + 1];
byte committed, restartsLeft = RESTARTS;
bool mayForget = true;

byte starts[3];  /* the number of each replica's latest incarnation */
byte newest[12]; /* the highest that a process has heard of, for each id */

/* The round of probes. An answer is stale if it names an older incarnation of the remaining replica. */
byte heard[4], witnesses[4], stale[4], heardLog[12];

/* ---- Farewell ---- */

bool hasLeft, isFarewellSent, hasFarewell[4], standsAmongThree[4];
byte farewell[3]; /* the incarnations that b knew of */

#define isSameAsAtFarewell(p, id) (newest[at(p, id)] == farewell[id])
#if defined(OUTLASTS_PARTNERS_START)
#define holds(p) (isSameAsAtFarewell(p, A) && isSameAsAtFarewell(p, C))
#elif defined(OUTLASTS_THIRDS_START)
#define holds(p) (isSameAsAtFarewell(p, A) && isSameAsAtFarewell(p, B))
#else
#define holds(p) (isSameAsAtFarewell(p, A) && isSameAsAtFarewell(p, B) && isSameAsAtFarewell(p, C))
#endif

#ifdef ANYONE_SAYS_FAREWELL
#define maySayFarewell true
#else
#define maySayFarewell isWitness(B)
#endif

#ifdef ANSWER_AFTER_FAREWELL
#define answers(q) true
#else
#define answers(q) !(q == B && hasLeft)
#endif

byte i, highest; /* scratch: zero between steps */
bool isHeeded;
#define clearScratch i = 0; highest = 0; isHeeded = false

inline resign(who) { role[who] = follower; backer[who] = 0 }

/* RunningReplica.dropLapsedFarewell */
inline withdrawIfLapsed(who) {
#ifndef NEVER_WITHDRAW
  if
  :: standsAmongThree[who] && !holds(who) ->
     standsAmongThree[who] = false;
#ifndef CANDIDATE_STAYS
     if :: role[who] != leader -> resign(who) :: else fi
#endif
  :: else
  fi;
#endif
  hasFarewell[who] = hasFarewell[who] && holds(who)
}

/* ---- Incarnations ---- */

inline forgetRound(who) {
  heard[who] = 0; witnesses[who] = 0; stale[who] = 0;
  heardLog[at(who, A)] = 0; heardLog[at(who, B)] = 0; heardLog[at(who, C)] = 0
}

inline end(who) {
  running[who] = false; admitted[who] = false; floor[who] = 0; resign(who); forgetRound(who);
  hasFarewell[who] = false; standsAmongThree[who] = false; hasLeft = hasLeft && who != B;
  newest[at(who, A)] = 0; newest[at(who, B)] = 0; newest[at(who, C)] = 0
}

inline start(starter) {
  end(starter); running[starter] = true;
  starts[idOf(starter)]++; newest[at(starter, idOf(starter))] = starts[idOf(starter)]
}

inline learn(learner, id, number) {
  if
  :: running[learner] && number > newest[at(learner, id)] ->
     if
     :: id == idOf(learner) -> end(learner); term[learner] = 0; log[learner] = 0
     :: else ->
        newest[at(learner, id)] = number; heardLog[at(learner, id)] = 0;
        heard[learner] = heard[learner] & ~only(id); stale[learner] = heard[learner];
        witnesses[learner] = witnesses[learner] & heard[learner];
        withdrawIfLapsed(learner)
     fi
  :: else
  fi
}

#define mayTalk(p, q) (running[p] && running[q] && idOf(p) != idOf(q))

/* A request and its reply. Neither is heeded if one of the two processes has been superseded. */
inline exchange(one, other) {
  for (i : A .. C) { learn(other, i, newest[at(one, i)]) }
  for (i : A .. C) { learn(one, i, newest[at(other, i)]) }
  isHeeded = running[one] && running[other]
}

/* ---- The gate ---- */

#define isWitness(q) (admitted[q] && floor[q] == 0)
#define peersOf(p) (7 & ~only(idOf(p)))
#define hasHeardBoth(p) (heard[p] == peersOf(p) && stale[p] == 0)
#define mayProbe(p, q) !(p == B && q == A && starts[A] > newest[at(A, A)])

inline follow(who, t) {
  if :: t > term[who] -> term[who] = t; resign(who) :: else fi
}

inline hear(q) {
  printf("%d hears from %d: log %d\n", p, q, log[q]);
  heard[p] = heard[p] | only(idOf(q)); stale[p] = stale[p] & ~only(idOf(q));
  witnesses[p] = witnesses[p] | (isWitness(q) && q != C -> only(idOf(q)) : 0);
  heardLog[at(p, idOf(q))] = log[q]; follow(p, term[q])
}

inline endRound() {
  highest = log[p];
  for (i : A .. C) { highest = max(highest, heardLog[at(p, i)]) }
  if
  :: hasHeardBoth(p) || !namesThree[highest] && witnesses[p] != 0 ->
     highest = (namesThree[highest] -> highest : max(heardLog[at(p, A)], heardLog[at(p, B)]));
     floor[p] = (highest > log[p] -> highest : 0); admitted[p] = true; forgetRound(p);
     printf("%d is let in, with floor %d\n", p, floor[p])
  :: else
  fi
}

/* ---- Raft ---- */

#define isAmongThree(p) (namesThree[log[p]] || standsAmongThree[p])
#define keeps(t) (written[t] == 0 || (committed & (only(t) - 1) & ~written[t]) == 0)

inline lead() {
  promise(ONE_LEADER, written[term[p]] == 0);
  written[term[p]] = written[log[p]] | only(term[p]);
  namesThree[term[p]] = isAmongThree(p) || backer[p] == C;
  printf("%d leads term %d, from log %d\n", p, term[p], log[p]);
  log[p] = term[p]; role[p] = leader; backer[p] = 0; standsAmongThree[p] = false;
  promise(NOTHING_LOST, keeps(2) && keeps(3))
}

inline take(q) {
  follow(q, term[p]); resign(q);
  standsAmongThree[q] = standsAmongThree[q] && !namesThree[log[p]];
  log[q] = log[p]; floor[q] = (log[q] >= floor[q] -> 0 : floor[q])
}

#define mayStand (isWitness(p) && term[p] < LAST_TERM && (p != C || isAmongThree(p)))
#define mayVote(q) (admitted[q] && log[p] >= log[q] && log[p] >= floor[q] && (q != C || isAmongThree(p)))

#ifdef ELECT_AT_ONCE /* a quicker search, in which an election is one step */
#define onVoteOf(q) d_step { \
    mayTalk(p, q) && mayStand && mayVote(q) && term[q] < LAST_TERM -> \
    exchange(p, q); \
    if \
    :: isHeeded && (q != C || isAmongThree(p)) -> \
       highest = max(term[p], term[q]) + 1; follow(p, highest); follow(q, highest); \
       backer[p] = idOf(q); lead() \
    :: else \
    fi; \
    clearScratch }
#else
#define onVoteOf(q) d_step { \
    mayTalk(p, q) && role[p] == candidate && term[p] > term[q] && mayVote(q) -> \
    exchange(p, q); \
    if \
    :: isHeeded && role[p] == candidate -> follow(q, term[p]); role[p] = elected; backer[p] = idOf(q) \
    :: else \
    fi; \
    clearScratch }
#endif

#define withPeer(q) \
  :: d_step { mayTalk(p, q) -> exchange(p, q); clearScratch } \
  :: d_step { \
       mayTalk(p, q) && !admitted[p] && answers(q) && mayProbe(p, q) -> \
       exchange(p, q); if :: isHeeded -> hear(q) :: else fi; clearScratch } \
  :: onVoteOf(q) \
  :: d_step { \
       mayTalk(p, q) && role[p] == leader && admitted[q] && term[p] >= term[q] -> \
       exchange(p, q); \
       if \
       :: isHeeded -> \
          printf("%d takes log %d\n", q, log[p]); take(q); \
          committed = committed | (q != C || namesThree[log[p]] -> only(term[p]) : 0); \
          promise(NEVER_GOES_ON, q != C || !namesThree[log[p]]); \
          promise(NOTHING_LOST, keeps(2) && keeps(3)) \
       :: else \
       fi; \
       clearScratch }

#ifdef REPLACE
#define mayRestart(p) (idOf(p) != A && starts[p] == 1)
#else
#define mayRestart(p) (p != SECOND)
#endif

proctype Process(byte p) {
  do
  withPeer(A) withPeer(B) withPeer(C) withPeer(SECOND)
  :: d_step { running[p] && !admitted[p] -> endRound(); clearScratch }
#ifndef ELECT_AT_ONCE
  :: d_step { mayStand -> follow(p, term[p] + 1); role[p] = candidate }
  :: d_step { role[p] == elected -> lead() }
#endif
  :: d_step { role[p] != follower -> resign(p) }
  :: d_step {
       p == B && !isFarewellSent && maySayFarewell ->
       printf("b says farewell\n"); hasLeft = true; isFarewellSent = true;
       for (i : A .. C) { farewell[i] = newest[at(B, i)] }
       clearScratch
     }
  :: d_step {
       idOf(p) == A && running[p] && isFarewellSent ->
       for (i : A .. C) { learn(p, i, farewell[i]) }
       hasFarewell[p] = running[p] && holds(p); clearScratch
     }
  :: d_step {
       hasFarewell[p] && isWitness(p) && role[p] == follower && !isAmongThree(p) ->
       printf("%d stands among three\n", p); standsAmongThree[p] = true
     }
  :: atomic {
       restartsLeft > 0 && mayRestart(p) ->
       d_step { restartsLeft--; start(p) }
#ifndef REPLACE
       if
       :: mayForget -> mayForget = false; term[p] = 0; log[p] = 0
       :: mayForget && log[p] > 0 -> mayForget = false; term[p] = 1; log[p] = 1
       :: skip
       fi;
#endif
       printf("%d restarts, with log %d\n", p, log[p])
     }
#ifdef REPLACE
  :: d_step { p == SECOND && mayForget -> printf("a is replaced\n"); mayForget = false; start(p) }
#endif
  od
}

init {
  byte p;
  atomic {
    namesThree[0] = true; written[1] = only(1); committed = only(1);
    for (p : A .. C) {
      running[p] = true; admitted[p] = true; term[p] = 1; log[p] = 1; starts[p] = 1;
      newest[at(p, A)] = 1; newest[at(p, B)] = 1; newest[at(p, C)] = 1
    }
    if :: log[C] = 0 :: skip fi;
    for (p : A .. SECOND) { run Process(p) }
  }
}
