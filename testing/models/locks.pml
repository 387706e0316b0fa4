/*
 * Several turns that call objects at the same time: their locks, wound-wait, and the order in which
 * they seem to run. calls.pml shows how one turn commits, so here a commit is a single step.
 *
 * A turn begins at any object, its root, and occupies it. Each call goes to any other object, and
 * may make calls of its own. A call of a reading method occupies its callee only while it runs. Any
 * other call leaves a step, which may be empty, and keeps the lock. A turn's number is its age, and
 * 0 is the oldest. A call that finds a younger holder wounds it: it takes the lock, unless the holder
 * has prepared. Otherwise it waits. A turn that is aborted begins again, and may then do anything
 * else. A turn without calls is a client's plain read or write.
 *
 * A throw and an independent call leave a turn without a vote, so the turn first checks its steps.
 * Only roots do so here, and they go on afterwards, since a turn that gives up shows nothing more.
 *
 * A fault is a failover, a caught time-out whose call runs on, or a late copy of a call. The replaced
 * owner of a callee stays frozen with its steps, and may wake. No wait ends because time has passed,
 * so a run that would need a time-out counts as a deadlock.
 */

#define SERIALIZABLE 1  /* committed turns fit one order, which agrees with real time */
#define FRESH_READS  2  /* a reading call sees every turn that has committed */
#define NO_DEADLOCK  4  /* when nothing can happen, every turn has committed and every lock is free */
#define NO_STARVING  8  /* no turn is aborted for one that came later */
#define TRUE_OUTPUT  16 /* what a throw or an independent call rests on fits that order too */
#ifndef PROMISES
#define PROMISES 31
#define scratch hidden
#else
#define scratch     /* The breadth-first search for a counterexample cannot hide variables. */
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

#ifndef TURNS
#define TURNS 2
#endif
#ifndef OBJECTS
#define OBJECTS 3
#endif
#ifndef CALLS
#define CALLS 2   /* in one attempt, nested ones included */
#endif
#ifndef FAULTS
#define FAULTS 1
#endif
#define bit(n) (1 << (n))
#define has(set, n) (((set) & bit(n)) != 0)

mtype = { running, checking, voting, queued, passedOver, begun, conflict };

/* The sets in a turn are sets of objects, but for "earlier", "saw" and "before", which hold turns. */
typedef Turn {
  mtype phase; byte age, root, calls, listed, writes, votes;
  byte frozen;          /* replaced owners that still have this attempt's step */
  byte earlier;         /* had committed when this attempt began */
  byte saw[OBJECTS];    /* whose writes its step in each object was built on */
  byte before           /* once committed: all that must come before it in the order */
};
Turn turn[TURNS];
byte committed, faults;

/* For whom an object's code runs: an object's number plus one, or one of these. */
#define IDLE   0
#define CLIENT 254
#define NOBODY 255      /* the caller has given up */

typedef Object {
  bool isLocked, isOver;       /* isOver: the attempt that holds the lock has ended */
  byte holder;
  bool hasStep, hasListedStep, isPrepared, isDecided;
  byte caller; bool isReading;
  mtype call; byte callee; bool callReads;    /* the call that its code waits for */
  byte applied, writers, users                /* turns: in its state, committed, and read or wrote */
};
Object object[OBJECTS];

scratch byte i, h, up, first, later;

#define runs(o) (object[o].caller != IDLE && object[o].call == 0)
#define holds(t, o) (object[o].isLocked && object[o].holder == t && !object[o].isOver)
#define turnOf(o) turn[object[o].holder]
#define calleeOf(o) object[object[o].callee]

inline giveUpCall(o) {
  if
  :: object[o].call == begun -> calleeOf(o).caller = NOBODY
  :: else
  fi;
  object[o].call = 0; object[o].callee = 0; object[o].callReads = false
}

/* Ends the code that runs in o, and tells its caller. */
inline cutShort(o) {
  giveUpCall(o);
#ifndef WOUND_SILENTLY
  if
  :: object[o].caller != IDLE && object[o].caller < CLIENT -> object[object[o].caller - 1].call = conflict
  :: else
  fi;
#endif
  object[o].caller = IDLE; object[o].isReading = false
}

/* The callees learn of the end later, each in a step of its own. */
inline endAttempt(t) {
  for (i : 0 .. OBJECTS - 1) {
    if
    :: holds(t, i) -> object[i].isOver = true; object[i].hasListedStep = false
    :: else
    fi;
    turn[t].saw[i] = 0
  }
  turn[t].phase = 0; turn[t].root = 0; turn[t].calls = 0; turn[t].listed = 0; turn[t].writes = 0;
  turn[t].votes = 0; turn[t].frozen = 0; turn[t].earlier = 0;
#ifdef RETRY_IS_YOUNG
  turn[t].age = TURNS + t
#endif
}

inline unlock(o) {
  if
  :: object[o].caller == CLIENT -> h = object[o].holder; endAttempt(h)
  :: else
  fi;
  cutShort(o);
  object[o].isLocked = false; object[o].isOver = false; object[o].holder = 0; object[o].hasStep = false;
  object[o].hasListedStep = false; object[o].isPrepared = false; object[o].isDecided = false
}

inline list(t, o) {
  if
  :: !has(turn[t].listed, o) ->
     turn[t].listed = turn[t].listed | bit(o); turn[t].saw[o] = object[o].applied;
     object[o].hasListedStep = true
  :: else
  fi
}

inline begin(t, o) {
  printf("turn %d begins at object %d\n", t, o);
  turn[t].phase = running; turn[t].root = o; turn[t].votes = bit(o); turn[t].earlier = committed;
  object[o].isLocked = true; object[o].holder = t; object[o].caller = CLIENT; list(t, o)
}

/* Gives turn t its place in the order: after all in "first", and before all in "later". */
inline order(t) {
  for (i : 0 .. TURNS - 1) { first = first | (has(first, i) -> turn[i].before : 0) }
  promise(SERIALIZABLE, (first & later) == 0);
  for (i : 0 .. TURNS - 1) {
    turn[i].before = turn[i].before | (((turn[i].before | bit(i)) & later) != 0 -> first | bit(t) : 0)
  }
  turn[t].before = first; committed = committed | bit(t)
}

inline commit(t) {
  printf("turn %d commits\n", t);
  first = turn[t].earlier; later = 0;
  for (i : 0 .. OBJECTS - 1) {
    if
    :: has(turn[t].listed, i) ->
       first = first | turn[t].saw[i] | (has(turn[t].writes, i) -> object[i].users : 0);
       later = later | (object[i].writers & ~turn[t].saw[i]);
       object[i].users = object[i].users | bit(t)
    :: else
    fi;
    if
    :: has(turn[t].writes, i) ->
       object[i].writers = object[i].writers | bit(t); object[i].isDecided = holds(t, i)
    :: else
    fi
  }
  order(t);
  up = turn[t].root; object[up].applied = object[up].writers; unlock(up)
}

/* Something leaves turn t, which therefore needs a place in the order as a turn that only reads. */
inline speak(t) {
  printf("turn %d throws, or makes an independent call\n", t);
  first = turn[t].earlier; later = 0;
  for (i : 0 .. OBJECTS - 1) {
    first = first | turn[t].saw[i];
    later = later | (has(turn[t].listed, i) -> object[i].writers & ~turn[t].saw[i] : 0)
  }
  for (i : 0 .. TURNS - 1) { first = first | (has(first, i) -> turn[i].before : 0) }
  promise(TRUE_OUTPUT, (first & later) == 0);
  turn[t].phase = running; turn[t].votes = bit(turn[t].root)
}

/* The code that runs in callee o returns. Its step is listed only if the result can reach the root. */
inline finish(o, hasWritten) {
  printf("object %d returns, and has written %d rows\n", o, hasWritten);
  up = o;
  do
  :: object[up].caller != IDLE && object[up].caller < CLIENT -> up = object[up].caller - 1
  :: else -> break
  od;
  if
  :: object[up].caller == CLIENT && !object[o].isReading ->
     h = object[o].holder; list(h, o); turn[h].writes = turn[h].writes | (hasWritten << o)
  :: else
  fi;
  object[o].hasStep = object[o].hasStep || !object[o].isReading;
  if
  :: object[o].caller != NOBODY -> up = object[o].caller - 1; giveUpCall(up)
  :: else
  fi;
  object[o].caller = IDLE; object[o].isReading = false;
  if
  :: !object[o].hasStep -> unlock(o)
  :: else
  fi
}

/* ---- The rules for the call from object o that waits at object p ---- */

#define isSameTurn(o, p) (object[p].isLocked && object[p].holder == object[o].holder)
#define isSameAttempt(o, p) (isSameTurn(o, p) && object[p].isOver == object[o].isOver)
/* Of two attempts at one turn, the later counts as the older. */
#define isOlder(o, p) (turnOf(o).age < turnOf(p).age || (isSameTurn(o, p) && object[p].isOver && !object[o].isOver))
#define isVotingRoot(p) (object[p].caller == CLIENT && turnOf(p).phase == voting)

#if defined(WOUND_PREPARED)
#define isSpared(o, p) false
#elif defined(WOUND_VOTING_ROOTS)
#define isSpared(o, p) object[p].isPrepared
#elif defined(SPARE_ROOTS)
#define isSpared(o, p) (object[p].isPrepared || object[p].caller == CLIENT)
#elif defined(SPARE_READERS)
#define isSpared(o, p) (object[p].isPrepared || object[p].isReading)
#elif defined(READS_NEVER_WOUND)
#define isSpared(o, p) (object[p].isPrepared || object[o].callReads)
#elif defined(WOUND_ONLY_ON_ARRIVAL)
#define isSpared(o, p) (object[p].isPrepared || isVotingRoot(p) || object[o].call == passedOver)
#else
#define isSpared(o, p) (object[p].isPrepared || isVotingRoot(p))
#endif

#define waitsAt(o, p) ((object[o].call == queued || object[o].call == passedOver) && object[o].callee == p)
#define wounds(o, p) (object[p].isLocked && isOlder(o, p) && !isSpared(o, p))
#define mayRun(o, p) (!object[p].isLocked || wounds(o, p) \
                      || (isSameAttempt(o, p) && object[p].caller == IDLE && !object[p].isPrepared))

inline runCall(o, p) {
  if
  :: wounds(o, p) ->
     printf("turn %d wounds turn %d at object %d\n", object[o].holder, object[p].holder, p);
     promise(NO_STARVING, object[p].isOver || object[o].holder < object[p].holder);
     unlock(p)
  :: else
  fi;
  if
  :: !object[o].isOver && has(turnOf(o).listed, p) && !object[p].hasListedStep -> object[o].call = conflict
  :: else ->
     printf("object %d runs the call of turn %d\n", p, object[o].holder);
     promise(FRESH_READS, object[p].applied == object[p].writers);
     object[o].call = begun; object[p].caller = o + 1; object[p].isReading = object[o].callReads;
     object[p].isLocked = true; object[p].holder = object[o].holder; object[p].isOver = object[o].isOver
  fi
}

inline makeCall(o, p, reads) {
  printf("turn %d calls object %d from object %d (reading: %d)\n", object[o].holder, p, o, reads);
  turnOf(o).calls++; object[o].call = queued; object[o].callee = p; object[o].callReads = reads
}

#ifdef WOUND_ONLY_ON_ARRIVAL
#define mayBePassedOver true
#else
#define mayBePassedOver false
#endif
#define isCheckingRoot(o) (object[o].caller == CLIENT && turnOf(o).phase == checking)
#define mayCall(o) (runs(o) && !object[o].isOver && !isVotingRoot(o) && !isCheckingRoot(o) \
                    && turnOf(o).calls < CALLS)

#define PAIR(o, p) \
  :: d_step { mayCall(o) -> makeCall(o, p, true) } \
  :: d_step { mayCall(o) && !object[o].isReading -> makeCall(o, p, false) } \
  :: d_step { waitsAt(o, p) && mayRun(o, p) -> runCall(o, p) } \
  :: d_step { mayBePassedOver && object[o].call == queued && waitsAt(o, p) && !mayRun(o, p) -> \
       object[o].call = passedOver } \
  :: d_step { waitsAt(o, p) && isSameAttempt(o, p) && !mayRun(o, p) && REFUSES_OWN_CALLS -> \
       printf("object %d is busy with the same attempt, and refuses the call\n", p); giveUpCall(o) }
#ifdef WAIT_FOR_OWN_ATTEMPT
#define REFUSES_OWN_CALLS false
#else
#define REFUSES_OWN_CALLS true
#endif

#define OBJECT(o) \
  :: d_step { runs(o) && object[o].caller != CLIENT -> finish(o, 0) } \
  :: d_step { runs(o) && object[o].caller != CLIENT && !object[o].isReading -> finish(o, 1) } \
  :: d_step { object[o].call == conflict -> printf("object %d hears of the conflict\n", o); unlock(o) } \
  :: d_step { object[o].isOver -> \
       printf("object %d hears the verdict on turn %d\n", o, object[o].holder); \
       object[o].applied = object[o].applied | (object[o].isDecided << object[o].holder); unlock(o) } \
  :: d_step { faults < FAULTS && object[o].call != 0 -> \
       printf("object %d catches a time-out\n", o); faults++; giveUpCall(o) } \
  :: d_step { faults < FAULTS && object[o].isLocked && !object[o].isPrepared -> \
       printf("the owner of object %d freezes, and is replaced\n", o); faults++; \
       turnOf(o).frozen = turnOf(o).frozen | ((FROZEN_VOTES && object[o].hasListedStep) << o); unlock(o) }

/* ---- The rules for turn t and object o ---- */

#ifdef EMPTY_VOTE_UNFENCED
#define FROZEN_VOTES true
#else
#define FROZEN_VOTES false
#endif
#ifdef PREPARE_WAITS
#define mayPrepare(t, o) (object[o].caller == IDLE && (!object[o].isLocked || holds(t, o)))
#else
#define mayPrepare(t, o) true
#endif
#ifdef EMPTY_STEPS_NOT_ASKED
#define toAsk(t) (turn[t].writes & ~turn[t].votes)
#else
#define toAsk(t) (turn[t].listed & ~turn[t].votes)
#endif
#define isAsked(t, o) (turn[t].phase == voting && has(toAsk(t), o) && mayPrepare(t, o))
#ifdef ANY_STEP_WILL_DO
#define hasItsStep(t, o) (holds(t, o) && object[o].hasStep)
#else
#define hasItsStep(t, o) (holds(t, o) && object[o].hasListedStep)
#endif
#if defined(READ_PAST_STEPS)
#define mayReadPast(o) (object[o].isLocked && !object[o].isPrepared && object[o].caller != CLIENT)
#elif defined(READ_PAST_ROOTS)
#define mayReadPast(o) (object[o].caller == CLIENT)
#else
#define mayReadPast(o) false
#endif
#ifdef NO_LOCK_CHECK
#define toCheck(t) 0
#else
#define toCheck(t) (turn[t].listed & ~turn[t].votes)
#endif
#define isChecked(t, o) (turn[t].phase == checking && has(toCheck(t), o))
#define isDue(t) (turn[t].phase == 0 && !has(committed, t))

#define TURN_AT(t, o) \
  :: d_step { isDue(t) && !object[o].isLocked && o <= t -> begin(t, o) } \
  :: d_step { isChecked(t, o) && hasItsStep(t, o) -> turn[t].votes = turn[t].votes | bit(o) } \
  :: d_step { isChecked(t, o) && has(turn[t].frozen, o) -> turn[t].votes = turn[t].votes | bit(o) } \
  :: d_step { isChecked(t, o) && !hasItsStep(t, o) -> up = turn[t].root; unlock(up) } \
  :: d_step { isAsked(t, o) && hasItsStep(t, o) -> \
       printf("object %d votes for turn %d\n", o, t); turn[t].votes = turn[t].votes | bit(o); \
       if \
       :: has(turn[t].writes, o) -> cutShort(o); object[o].isPrepared = true \
       :: else -> unlock(o) \
       fi } \
  :: d_step { isAsked(t, o) && !hasItsStep(t, o) -> \
       printf("object %d has lost the step of turn %d\n", o, t); up = turn[t].root; unlock(up) } \
  :: d_step { isAsked(t, o) && has(turn[t].frozen & ~turn[t].writes, o) -> \
       printf("the replaced owner of object %d votes for turn %d\n", o, t); \
       turn[t].votes = turn[t].votes | bit(o) } \
  :: d_step { faults < FAULTS && turn[t].calls > 0 && !object[o].isLocked -> \
       printf("object %d runs a late call of turn %d\n", o, t); faults++; \
       object[o].isLocked = true; object[o].holder = t; object[o].caller = NOBODY } \
  :: d_step { isDue(t) && mayReadPast(o) -> \
       printf("turn %d reads object %d in spite of its lock\n", t, o); \
       first = committed; later = object[o].writers & ~object[o].applied; \
       object[o].users = object[o].users | bit(t); order(t) }

#if OBJECTS == 2
#define AT_EVERY_OBJECT(t) TURN_AT(t, 0) TURN_AT(t, 1)
#else
#define AT_EVERY_OBJECT(t) TURN_AT(t, 0) TURN_AT(t, 1) TURN_AT(t, 2)
#endif
#define mayReturn(t) (turn[t].phase == running && runs(turn[t].root))

#define TURN(t) \
  AT_EVERY_OBJECT(t) \
  :: d_step { mayReturn(t) -> printf("turn %d returns\n", t); turn[t].phase = voting } \
  :: d_step { mayReturn(t) -> printf("turn %d writes its root, and returns\n", t); \
       turn[t].phase = voting; turn[t].writes = turn[t].writes | bit(turn[t].root) } \
  :: d_step { mayReturn(t) && turn[t].calls > 0 -> turn[t].phase = checking } \
  :: d_step { turn[t].phase == checking && toCheck(t) == 0 -> speak(t) } \
  :: d_step { turn[t].phase == voting && toAsk(t) == 0 -> commit(t) }

active proctype world() {
  d_step { for (i : 0 .. TURNS - 1) { turn[i].age = i }; skip }
  do
  TURN(0) TURN(1) OBJECT(0) OBJECT(1) PAIR(0, 1) PAIR(1, 0)
#if TURNS > 2
  TURN(2)
#endif
#if OBJECTS > 2
  OBJECT(2) PAIR(0, 2) PAIR(2, 0) PAIR(1, 2) PAIR(2, 1)
#endif
  :: d_step { faults < FAULTS -> faults = FAULTS }  /* so that no fault has to end a deadlock */
  :: timeout ->
     d_step {
       promise(NO_DEADLOCK, committed == bit(TURNS) - 1);
       for (i : 0 .. OBJECTS - 1) { promise(NO_DEADLOCK, !object[i].isLocked) }
       skip
     };
     break
  od
}
