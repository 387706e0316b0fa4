/*
 * How a leader hands over (Leading.tellHeirIfDue, Roles.toldToStand). It tells its heir to stand
 * right behind the last entries, and again once the heir has acknowledged them.
 *
 * No write depends on this. restart.pml lets any replica stand at any time, and come back without
 * the entries that it stood with. What is at stake is an election: an heir that stands with less
 * than the leader's log deposes it, and is then refused by both other voters.
 *
 * The link keeps its order, and may lose any message. The heir's log may end in entries of an
 * earlier term. A crash takes its unsynced entries, and what is on the link may outlive it.
 *
 * With CALL_OFF the leader may give up and lead on, as it does after an election time-out. A word
 * that was under way for that long can still cost an election, and no rule prevents that.
 */

#define WHOLE_LOG 1 /* the heir stands only with all of the leader's entries */
#define SAME_TERM 2 /* the word of an earlier term deposes no later leader */
#ifndef PROMISES
#define PROMISES (WHOLE_LOG | SAME_TERM)
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

#define LAST_INDEX 3

mtype = { append, standNow };

/* An append names its entry, and a word the entry that the heir must have, or 0. */
chan link = [4] of { mtype, byte };

/* ---- The leader ---- */

byte logged, sent, acknowledged, heirIndex;
bool isShut, isToldEarly, isTold;

/* ---- The heir. Its entries up to "shared" are the leader's, and the rest are older. ---- */

byte length, shared, synced;
bool isInLaterTerm;

#ifdef LOG_STAYS_OPEN
#define mayLog true
#else
#define mayLog (!isShut)
#endif
#ifdef WORD_NAMES_NO_ENTRY
#define named 0
#else
#define named heirIndex
#endif
#ifdef MATCH_BY_INDEX
#define matches(index) (length >= index)
#else
#define matches(index) (shared >= index)
#endif
#ifdef ANY_TERM
#define isOfItsTerm true
#else
#define isOfItsTerm (!isInLaterTerm)
#endif

active proctype Leader() {
  do
  :: d_step { mayLog && logged < LAST_INDEX -> logged++ }
  :: d_step { sent < logged && nfull(link) -> sent++; link!append, sent }
  :: d_step { sent > acknowledged -> sent = acknowledged } /* it suspects a loss */
  :: d_step { !isShut && logged > 0 -> isShut = true; heirIndex = logged }
#ifdef CALL_OFF
  :: d_step { isShut -> isShut = false; isToldEarly = false; isTold = false }
#endif
  :: d_step {
       isShut && !isToldEarly && !isTold && sent >= heirIndex && nfull(link) ->
       isToldEarly = true; link!standNow, named
     }
  :: d_step {
       isShut && !isTold && acknowledged >= heirIndex && nfull(link) ->
       isTold = true; link!standNow, 0
     }
  od
}

active proctype Heir() {
  byte index;
  if
  :: length = 0
  :: length = LAST_INDEX
  fi;
  do
  :: d_step { link?_, _ }
  :: d_step {
       link?append, index ->
       if
       :: !isInLaterTerm && index == shared + 1 -> shared++; length = shared
       :: else
       fi;
       index = 0
     }
  :: d_step { synced < shared -> synced = shared }
  :: d_step { !isInLaterTerm && acknowledged < synced -> acknowledged = synced }
  :: d_step { synced < shared -> printf("the heir crashes\n"); shared = synced; length = synced }
  :: d_step { !isInLaterTerm -> printf("the heir follows another leader\n"); isInLaterTerm = true }
  :: d_step {
       link?standNow, index ->
       if
       :: isOfItsTerm && matches(index) ->
          printf("the heir stands with %d of %d entries\n", shared, logged);
          promise(SAME_TERM, !isInLaterTerm);
          promise(WHOLE_LOG, shared == logged);
          isInLaterTerm = true
       :: else
       fi;
       index = 0
     }
  od
}
