/*
 * The restart rule (RestartGate), in front of a minimal Raft of three replicas.
 *
 * Replica B restarts, at any moment and as often as it likes, from an empty disk or any older one.
 * A message stays in the network for as long as it could have an effect: it may arrive at any later
 * time, twice, or never, and so may those to and from B's former lives.
 *
 * Each leader writes one entry. A log is then the set of its entries' terms, one bit for each, and
 * comparing two logs as numbers orders them as Raft does.
 *
 * LAST_WORD is a design that was not built. When B is stopped in order, it leaves its term and log
 * with A, and the next start of B that hears A needs no answer from C. With TRUE_VOUCH, B may
 * come back from such a stop with its own disk, and go on at an operator's word with C alone.
 * Each is safe by itself, but together they are not.
 *
 * ./check runs this as it is, and with each rule that is under an #ifdef taken out.
 */

#define ONE_LEADER 1   /* a term has at most one leader */
#define NOTHING_LOST 2 /* every later leader has every committed entry */

#ifndef PROMISES
#define PROMISES (ONE_LEADER | NOTHING_LOST)
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

#define LAST_TERM 3
#define A 0
#define B 1
#define C 2
#define NOBODY 3
#define only(n) (1 << (n))
#define has(set, n) ((set & only(n)) != 0)
#define max(a, b) (a > b -> a : b)

mtype = { follower, candidate, leader };

byte term[3], votedFor[3] = NOBODY, lastTerm[3];
mtype role[3] = follower;
#define logOf(r) written[lastTerm[r]]

/* The network. A log is named by the term of its last entry, and 0 is the empty one. */
byte askedByB[LAST_TERM + 1]; /* the logs with which B, in any life, has stood in a term */
byte written[LAST_TERM + 1];  /* the log that a term's leader sends */
bool backed[3];               /* a vote is on its way to a candidate, or an ack to a leader */

byte committed; /* terms */

/* ---- The gate ---- */

bool admitted = true;
byte fencedTerm, floor;
byte heard, highestHeard; /* in this round of probes */

#if defined(LAST_WORD) || defined(TRUE_VOUCH)
#define ORDERLY_STOPS
mtype = { none, justLeft, kept, given };
mtype word = none;
byte wordTerm, wordLog;
#endif

#define takesPart(r) (r != B || admitted)

/* RestartGate.mayStand */
#ifdef STAND_BELOW_FLOOR
#define mayStand(r) takesPart(r)
#else
#define mayStand(r) (r != B || admitted && floor == 0)
#endif

/* RestartGate.mayVote */
#ifdef VOTE_IN_FENCED_TERM
#define isPastFence(t) true
#else
#define isPastFence(t) (t > fencedTerm)
#endif
#ifdef VOTE_BELOW_FLOOR
#define reachesFloor(log) true
#else
#define reachesFloor(log) (log >= floor)
#endif
#define mayVote(r, t, log) (r != B || admitted && isPastFence(t) && reachesFloor(log))

/* RestartGate.silentVoters */
#if defined(VOTE_AT_ONCE)
#define hasHeardEnough true
#elif defined(HEAR_ONE_PEER)
#define hasHeardEnough (heard != 0)
#elif defined(LAST_WORD)
#define hasHeardEnough (has(heard, A) && has(heard, C) || word == given)
#else
#define hasHeardEnough (has(heard, A) && has(heard, C))
#endif

#define isProbing (!admitted || floor != 0)

/* RestartGate.heard */
inline hear(peer, itsTerm, itsLog) {
  printf("B hears %c: term %d, log %d\n", 'A' + peer, itsTerm, itsLog);
  heard = heard | only(peer);
  highestHeard = max(highestHeard, itsLog);
  fencedTerm = (admitted -> fencedTerm : max(fencedTerm, itsTerm))
}

inline dropFloorIfReached() {
  if
  :: admitted && lastTerm[B] >= floor -> floor = 0; heard = 0; highestHeard = 0
  :: else
  fi
}

/* To keep the search small, a request that both peers would ignore is forgotten. */
#define discardRequests(old) askedByB[old] = (old < term[A] && old < term[C] -> 0 : askedByB[old])

inline follow(r, t) {
  if
  :: t > term[r] ->
     term[r] = t; votedFor[r] = NOBODY; role[r] = follower; backed[r] = false;
     discardRequests(1); discardRequests(2)
  :: else
  fi;
  fencedTerm = (admitted && fencedTerm < term[B] -> 0 : fencedTerm) /* it no longer matters */
}

/* RestartGate.advance and Member.admitIfReady. A later round can only lower the floor. */
inline endRound() {
  floor = (admitted && floor < highestHeard -> floor : highestHeard);
#ifndef KEEP_OWN_TERM
  follow(B, fencedTerm);
#endif
  printf("B is let in: term %d, log %d, floor %d\n", term[B], lastTerm[B], floor);
  admitted = true; heard = 0; highestHeard = 0;
#ifdef LAST_WORD
  word = (word == given -> none : word);
#endif
#ifdef ORDERLY_STOPS
  word = (word == justLeft -> kept : word);
#endif
  dropFloorIfReached()
}

/* It forgets its vote even if the disk has it, which can only make things worse. */
inline restart() {
  printf("B restarts\n");
  lastTerm[B] = 0; votedFor[B] = NOBODY; role[B] = follower; backed[B] = false;
  admitted = false; fencedTerm = 0; floor = 0; heard = 0; highestHeard = 0
}

/* Nothing depends on the disk until the first round ends, so that is when one is chosen. */
inline chooseDisk() {
  do
  :: term[B] > 0 -> term[B]--
  :: break
  od;
  if
  :: lastTerm[B] = 0
  :: term[B] >= 1 && written[1] != 0 -> lastTerm[B] = 1
  :: term[B] >= 2 && written[2] != 0 -> lastTerm[B] = 2
  :: term[B] >= 3 && written[3] != 0 -> lastTerm[B] = 3
  fi;
  fencedTerm = max(fencedTerm, term[B])
}

active proctype Gate() {
  do
  :: d_step { admitted -> restart() }
#ifdef ORDERLY_STOPS
  :: d_step { mayStand(B) -> word = justLeft; wordTerm = term[B]; wordLog = lastTerm[B]; restart() }
#endif
#ifdef TRUE_VOUCH
  :: d_step {
       word == justLeft && heard == only(C) ->
       printf("B has its own disk, and is vouched for\n");
       lastTerm[B] = wordLog; fencedTerm = max(fencedTerm, term[B]); endRound()
     }
#endif
#ifdef LAST_WORD
  :: d_step {
       !admitted && (word == justLeft || word == kept) ->
       wordTerm = max(term[A], wordTerm); wordLog = max(lastTerm[A], wordLog);
       hear(A, wordTerm, wordLog);
       word = given; wordTerm = 0; wordLog = 0
     }
  :: d_step { isProbing && word != justLeft && word != kept -> hear(A, term[A], lastTerm[A]) }
#else
  :: d_step { isProbing -> hear(A, term[A], lastTerm[A]) }
#endif
  :: d_step { isProbing -> hear(C, term[C], lastTerm[C]) }
#ifdef NO_NONCE
  /* The answer to a probe of its very first start. */
  :: d_step { isProbing -> hear(A, 0, 0) }
#endif
  :: atomic { !admitted && hasHeardEnough -> chooseDisk(); d_step { endRound() } }
  :: d_step { admitted && isProbing && hasHeardEnough -> endRound() }
  od
}

/* ---- Raft ---- */

inline back(whom, really) {
  backed[whom] = backed[whom] || really
}

inline stand() {
  follow(r, term[r] + 1); votedFor[r] = r; role[r] = candidate;
  printf("%c stands in term %d\n", 'A' + r, term[r]);
  askedByB[term[r]] = askedByB[term[r]] | (r == B -> only(lastTerm[r]) : 0)
}

/* As in Roles, whoever has the vote gets it again, whatever log it names this time. */
inline vote(peer, t, log) {
  follow(r, t);
  if
  :: votedFor[r] == NOBODY && log >= lastTerm[r] ->
     votedFor[r] = peer;
     printf("%c votes for %c in term %d\n", 'A' + r, 'A' + peer, t)
  :: else
  fi;
  back(peer, votedFor[r] == peer && role[peer] == candidate && term[peer] == t)
}

inline take(t) {
  lastTerm[r] = t; backed[r] = false;
  dropFloorIfReached()
}

inline lead() {
  printf("%c leads term %d, from log %d\n", 'A' + r, term[r], lastTerm[r]);
  promise(ONE_LEADER, written[term[r]] == 0);
  role[r] = leader;
  written[term[r]] = logOf(r) | only(term[r]);
  take(term[r])
}

#define leads(r, t) (role[r] == leader && term[r] == t)

inline append(t) {
  printf("%c takes log %d\n", 'A' + r, t);
  follow(r, t); role[r] = follower;
  take(t);
  back(A, leads(A, t)); back(B, leads(B, t)); back(C, leads(C, t))
}

#define highestTerm max(term[A], max(term[B], term[C]))
#define isAppend(t) (t >= term[r] && written[t] != 0 && !leads(r, t))
#define keeps(t) (written[t] == 0 || (committed & (only(t) - 1) & ~written[t]) == 0)

#define onRequestOf(peer) d_step { \
    r != peer && role[peer] == candidate && term[peer] >= term[r] && \
    mayVote(r, term[peer], lastTerm[peer]) -> vote(peer, term[peer], lastTerm[peer]) }
#define onRequestOfB(t, log) d_step { \
    r != B && t >= term[r] && has(askedByB[t], log) -> vote(B, t, log) }
#define onAppend(t) d_step { takesPart(r) && isAppend(t) -> append(t) }

/* FormerLog: a follower may be given any higher log, even one from before its own term. */
#define onLoan(t) d_step { \
    takesPart(r) && role[r] == follower && written[t] != 0 && t > lastTerm[r] -> \
    follow(r, t); take(t) }

proctype Replica(byte r) {
  do
  :: onLoan(1) :: onLoan(2) :: onLoan(3)
  :: d_step { mayStand(r) && term[r] < LAST_TERM -> stand() }
  /* All that a refusal can do, or the request of a replica that has since given up. */
  :: d_step { takesPart(r) && term[r] < highestTerm -> follow(r, term[r] + 1) }
  :: onRequestOf(A) :: onRequestOf(C)
  :: onRequestOfB(1, 0)
  :: onRequestOfB(2, 0) :: onRequestOfB(2, 1)
  :: onRequestOfB(3, 0) :: onRequestOfB(3, 1) :: onRequestOfB(3, 2)
  :: d_step {
       role[r] == candidate && backed[r] ->
       lead();
       promise(NOTHING_LOST, keeps(2) && keeps(3))
     }
  :: onAppend(1) :: onAppend(2) :: onAppend(3)
  :: d_step {
       role[r] == leader && backed[r] ->
       printf("%c commits log %d\n", 'A' + r, term[r]);
       committed = committed | only(term[r]);
       promise(NOTHING_LOST, keeps(2) && keeps(3))
     }
  od
}

init {
  atomic { run Replica(A); run Replica(B); run Replica(C) }
}
