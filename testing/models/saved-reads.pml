/*
 * Reads from the last saved state (SavedState): one object, its host, its shard, and all the ways
 * in which a client can learn of a commit. leases.pml covers a change of owner.
 *
 * The object's state is the number of its commits. A commit is made at the host, later stored by
 * the shard, and still later known by the host to be stored. `seen` is the latest commit that any
 * client has learnt of, and a read that begins now must show at least that one.
 *
 * ./check runs this as it is, and with each rule that is under an #ifdef taken out.
 */

#define P1 1    /* a read shows only what the shard has stored */
#define P2 2    /* a read shows all that any client had learnt of when it began */
#define ORDER 4 /* a socket's read shows its own earlier writes, and the events before its result */

#ifndef PROMISES
#define PROMISES (P1 | P2 | ORDER)
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

#define COMMITS 3

/* In ticks. A host's clock may miss one of them. */
#define LAG 3
#ifdef NO_DRIFT_MARGIN
#define PASSED_OVER_FOR LAG
#else
#define PASSED_OVER_FOR (LAG - 1)
#endif

byte made, stored, known, seen;

/* Others can learn of a commit that is not plain: a transaction's step, or a change of a listing. */
bool isPlain[COMMITS + 1];
byte lastUnplain;
byte age[COMMITS + 1]; /* by the host's clock */
bool hasMissedTick;

byte ownWrite; /* the latest commit of the socket that reads */
bool isReading;
byte shown, owed;

byte page, pageWait; /* what an operator has read from the shard, and is not yet told */

#ifdef PASS_ANY_COMMIT
#define onlyPlain true
#else
#define onlyPlain (lastUnplain <= known)
#endif
#ifdef PASS_OWN_WRITE
#define noneOwn true
#else
#define noneOwn (ownWrite <= known)
#endif

active proctype world() {
  byte i;
  do
  :: atomic { made < COMMITS && !isReading ->
       made++;
       if
       :: isPlain[made] = true
       :: isPlain[made] = true; ownWrite = made
       :: lastUnplain = made
       fi }
  :: atomic { stored < made ->
       stored++;
       if
       :: !isPlain[stored] && seen < stored -> seen = stored
       :: else
       fi }
  /* The output gate opens: replies, events, messages and effects leave. */
  :: atomic { known < stored -> known++; seen = (seen < known -> known : seen) }
  :: atomic {
       pageWait = (pageWait > 0 -> pageWait - 1 : 0);
       if
       :: !hasMissedTick -> hasMissedTick = true
       :: for (i : 1 .. made) { age[i] = (age[i] < LAG -> age[i] + 1 : LAG) }; i = 0
       fi }
  :: atomic { page == 0 && stored > 0 ->
       page = stored;
#ifndef OPERATOR_IS_TOLD_AT_ONCE
       pageWait = LAG
#endif
     }
  :: atomic { page > 0 && pageWait == 0 -> seen = (seen < page -> page : seen); page = 0 }
  :: atomic { !isReading && known < made && age[known + 1] < PASSED_OVER_FOR && onlyPlain && noneOwn ->
       isReading = true; owed = seen;
#ifdef SHOW_LATEST
       shown = made
#else
       shown = known
#endif
     }
  :: atomic { isReading ->
       isReading = false;
       if
#ifndef ANSWER_BEHIND_EVENTS
       :: shown < known /* It runs again, as an ordinary read. */
#endif
       :: else ->
          promise(P1, shown <= stored);
          promise(P2, shown >= owed);
          promise(ORDER, shown >= ownWrite && shown >= known)
       fi;
       shown = 0; owed = 0 }
  od
}
