/*
 * The notice that a root saves before its transaction's first independent call: CallingTurn.
 *
 * A callee has the root's keys from the start. It announces its call to the root, which then saves
 * the notice, and answers through its output gate. The root may be replaced at any moment and run
 * on, but its commits then never become durable. Its successor makes a further attempt.
 *
 * NOTICED  No independent call is sent unless the notice is durable.
 *
 * NO_GATE    The answer does not wait for the root's commit.
 * NO_NOTICE  The root saves nothing at an announcement.
 */
#define NOTICED 1
#ifndef PROMISES
#define PROMISES NOTICED
#endif

#define OWNERS 2

byte owner;
bool isDurable;

/* For each owner: whether its turn waits for its callee, and how far its notice has come. */
bool waits[OWNERS], hasSaved[OWNERS], isApplied[OWNERS];
bool isAnnounced[OWNERS], hasAnswered[OWNERS], hasLeft[OWNERS];

active [OWNERS] proctype attempt() {
  byte me = _pid;
  owner >= me;
  waits[me] = true;
  do
  :: isAnnounced[me] = true
  :: atomic {
       isAnnounced[me] && waits[me] ->
#ifndef NO_NOTICE
       hasSaved[me] = true;
#endif
       hasAnswered[me] = true
     }
  :: atomic { hasSaved[me] && owner == me -> isApplied[me] = true; isDurable = true }
#ifdef NO_GATE
  :: hasAnswered[me] -> hasLeft[me] = true
#else
  :: hasAnswered[me] && (isApplied[me] || !hasSaved[me]) -> hasLeft[me] = true
#endif
  :: hasLeft[me] -> assert(!(PROMISES & NOTICED) || isDurable)
  :: waits[me] = false
  :: atomic { owner < OWNERS - 1 -> owner++ }
  od
}
