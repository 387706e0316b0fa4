/*
 * An alarm's call that is saved at once: CallRecords and KeptAnswers. Independent calls are such calls,
 * and so are the calls of 0af4bc01. Only a callee on 0af4bc01 refuses one as a cycle.
 *
 * The alarm saves a random key, and every attempt at it asks the callee under that key. The caller's
 * owner may be replaced at any time. A copy of a request that was ever sent may arrive at any later
 * time. The callee may apply the call, fail, or refuse it to break a cycle, and its key window may
 * pass at any time. The alarm may catch a failure and commit, or throw and be tried again.
 *
 * With RESTORE, a backup copies the two shards at different moments, and both are later put back.
 * A host learns of its shard's hold only from the result of a commit.
 */

#define ONCE        1  /* the call is applied at most once */
#define TRUE_ANSWER 2  /* the answer on which the alarm committed is true, and stays true */
#define NOT_STUCK   4  /* an unfinished alarm is never told that its answer is gone */
#ifndef PROMISES
#define PROMISES 7
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

#define REQUESTS 4
#define KEYS 2

mtype = { ok, failed, cycle, expired };

typedef Caller { byte key; mtype committed };
typedef Callee { byte applied; mtype outcome[KEYS + 1]; byte number[KEYS + 1];
                 bool isExpired[KEYS + 1], isKept[KEYS + 1] };
Caller caller, callerCopy;
Callee callee, calleeCopy;

/* ---- The caller's owner. Numbers of requests rise through failovers, because epochs do. ---- */

byte keys, requests, awaited;
mtype answer;

/* ---- The network: what has ever been sent ---- */

byte keyOf[REQUESTS + 1];
bool insists[REQUESTS + 1], isReleased[KEYS + 1];

/* ---- The backup ---- */

bool hasCallerCopy, hasCalleeCopy, holdIsOver, callerHolds, calleeHolds, isRestored;

byte i, k;
mtype verdict;

#define callerCommits callerHolds = hasCallerCopy && !holdIsOver
#define calleeCommits calleeHolds = hasCalleeCopy && !holdIsOver

inline checkAnswer() {
  promise(ONCE, callee.applied <= 1);
  promise(TRUE_ANSWER, caller.committed == 0 || (caller.committed == ok) == (callee.applied > 0))
}

inline record(n, what) {
  callee.outcome[k] = what; callee.number[k] = n; callee.isExpired[k] = false;
#ifndef ANSWERS_EXPIRE
  callee.isKept[k] = true;
#endif
  calleeCommits
}

#ifdef ANY_COPY_RUNS_AGAIN
#define isLater(n) true
#else
#define isLater(n) (n > callee.number[k])
#endif
#define mayRunAgain(n) (callee.outcome[k] == cycle || (callee.outcome[k] == failed && insists[n]))

/* The callee gets request n. If the call may run, its outcome is the one given. */
inline receive(n, what) {
  k = keyOf[n];
  if
  :: callee.isExpired[k] && !callee.isKept[k] -> verdict = expired
  :: else ->
     if
     :: callee.outcome[k] == 0 || (isLater(n) && mayRunAgain(n)) ->
        verdict = what; callee.applied = callee.applied + (what == ok);
#ifdef CYCLE_NOT_RECORDED
        if
        :: what != cycle -> record(n, what)
        :: else
        fi
#else
        record(n, what)
#endif
     :: else ->
        verdict = callee.outcome[k];
#ifndef REPEAT_KEEPS_OLD_NUMBER
        if
        :: verdict == failed && n > callee.number[k] -> record(n, failed)
        :: else
        fi
#endif
     fi
  fi;
  printf("the callee gets request %d, and answers %e\n", n, verdict);
#ifdef ANSWERS_NOT_HELD
  answer = (n == awaited && answer == 0 -> verdict : answer);
#else
  answer = (n == awaited && answer == 0 && !calleeHolds -> verdict : answer);
#endif
  promise(NOT_STUCK, answer != expired);
  checkAnswer();
  k = 0; verdict = 0
}

inline ask(insisting) {
  requests++; awaited = requests; keyOf[awaited] = caller.key; insists[awaited] = insisting;
  printf("the alarm sends request %d under key %d\n", awaited, caller.key)
}

inline copyCallee(from, to) {
  to.applied = from.applied;
  for (i : 1 .. KEYS) {
    to.outcome[i] = from.outcome[i]; to.number[i] = from.number[i];
    to.isExpired[i] = from.isExpired[i]; to.isKept[i] = from.isKept[i]
  }
  i = 0
}

#ifdef CALLS_NOT_HELD
#define mayCall true
#else
#define mayCall !callerHolds
#endif
#ifdef RELEASE_NOT_HELD
#define mayRelease true
#else
#define mayRelease !callerHolds
#endif
#define mayAsk (caller.key != 0 && caller.committed == 0 && awaited == 0 && requests < REQUESTS && mayCall)

#define ARRIVALS(n) \
  :: d_step { keyOf[n] != 0 -> receive(n, ok) } \
  :: d_step { keyOf[n] != 0 -> receive(n, failed) } \
  :: d_step { keyOf[n] != 0 -> receive(n, cycle) }

#define KEY_STEPS(n) \
  :: d_step { callee.outcome[n] != 0 -> callee.isExpired[n] = true; printf("key %d expires\n", n) } \
  :: d_step { isReleased[n] -> callee.isKept[n] = false; calleeCommits; printf("the answer for key %d is dropped\n", n) }

active proctype world() {
  Callee noCallee;
  do
  ARRIVALS(1) ARRIVALS(2) ARRIVALS(3) ARRIVALS(4)
  KEY_STEPS(1) KEY_STEPS(2)
  :: d_step { caller.key == 0 -> keys++; caller.key = keys; callerCommits; printf("the alarm saves key %d\n", keys) }
  :: d_step { mayAsk -> ask(false) }
  :: d_step { mayAsk -> ask(true) }
  :: d_step { awaited != 0 -> awaited = 0; answer = 0; printf("the attempt throws, times out or loses its owner\n") }
  :: d_step {
       answer != 0 && answer != expired ->
       caller.committed = answer; callerCommits; awaited = 0; answer = 0;
       printf("the alarm commits on the answer %e\n", caller.committed); checkAnswer()
     }
  :: d_step { caller.committed != 0 && mayRelease -> isReleased[caller.key] = true; printf("the caller releases its answer\n") }
#ifdef RESTORE
  :: d_step { !hasCallerCopy -> hasCallerCopy = true; callerCopy.key = caller.key; callerCopy.committed = caller.committed; printf("the caller is copied\n") }
  :: d_step { !hasCalleeCopy -> hasCalleeCopy = true; copyCallee(callee, calleeCopy); printf("the callee is copied\n") }
  :: d_step { hasCallerCopy && hasCalleeCopy && !holdIsOver -> holdIsOver = true; callerHolds = false; calleeHolds = false; printf("the hold ends\n") }
  :: d_step {
       holdIsOver && !isRestored ->
       printf("both are restored\n");
       isRestored = true; awaited = 0; answer = 0;
       caller.key = callerCopy.key; caller.committed = callerCopy.committed; copyCallee(calleeCopy, callee);
       callerCopy.key = 0; callerCopy.committed = 0; copyCallee(noCallee, calleeCopy);
       for (i : 1 .. REQUESTS) { keyOf[i] = 0; insists[i] = false }
       for (i : 1 .. KEYS) { isReleased[i] = false }
       i = 0; checkAnswer()
     }
#endif
  od
}
