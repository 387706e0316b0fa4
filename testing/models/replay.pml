/*
 * The attempts at one turn: Replay and its log. calls.pml shows that one call applies once.
 *
 * The turn reads an input, which may change at any time, and books with the object that the input
 * names. If that call times out, it cancels the booking. Then it may throw. Its owner may be lost at
 * any time, and a call that has timed out may have been applied or not. After a run has thrown,
 * another may follow with a fresh input. A further attempt may also go another way by itself, as to
 * give up. It may do so without meaning to, or may leave out a cancellation that it has made. The
 * rehearsal is taken to show the truth, and the footprint of a cancellation to be known.
 */

#define ONE_CALLEE  1  /* at most one of the two objects is booked, unless the code chose so after a throw */
#define TRUE_BELIEF 2  /* the turn commits "booked" only if it has not cancelled */
#ifndef PROMISES
#define PROMISES 3
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

bit input;
bool isBooked[2], isCancelled[2];
bool hasCodeThrown;  /* by itself, and not only because the host refused it a call */

/* ---- The log, which is durable ---- */

bool hasCall, hasTimeout, hasCancel, precedesThrow, isErratic;
bit loggedInput;

active proctype clock() {
  do
  :: input = 1 - input
  od
}

active proctype turn() {
  bit seen;
  bool isFresh;

attempt:
  isFresh = false;
  if
  :: hasCall -> printf("the turn goes another way\n");
     if
#ifndef CUT_SHORT_MAY_STRAY
     :: !precedesThrow -> printf("its call is refused\n");
#ifndef REFUSAL_COUNTS_AS_THROW
        isErratic = true;
#endif
        goto failed
     :: else ->
#else
     :: true ->
#endif
        isBooked[1 - loggedInput] = true;
        promise(ONE_CALLEE, hasCodeThrown || !isBooked[loggedInput]); goto done
     fi
  :: true
  fi;
again:
#ifdef INPUT_NOT_LOGGED
  seen = input;
#else
  seen = (hasCall && isFresh == false -> loggedInput : input);
#endif
#ifndef FRESH_RUN_MAY_STRAY
  if
  :: isFresh && seen != loggedInput -> printf("the fresh run strays\n"); goto attempt
  :: else
  fi;
#endif
  if
#ifndef TIMEOUT_NOT_LOGGED
  :: hasTimeout -> printf("the log repeats the timeout\n"); goto cancel
#ifdef RETHROW_INSISTS
  :: hasTimeout -> printf("the turn rethrows the timeout, and insists\n")
#endif
  :: else
#else
  :: true
#endif
  fi;
  d_step { hasCall = true; loggedInput = seen; printf("the turn logs a call to %d\n", seen) }
  if
  :: isBooked[seen] = true; promise(ONE_CALLEE, !(isBooked[0] && isBooked[1]));
     if
#ifndef UNDOING_CALL_MAY_BE_LEFT_OUT
     :: hasCancel -> printf("the turn leaves out its cancellation, and fails\n"); goto attempt
     :: !hasCancel ->
#else
     :: true ->
#endif
        printf("the turn commits the booking\n"); promise(TRUE_BELIEF, !isCancelled[seen]); goto done
     :: goto thrown
#ifndef STATE_STAYS
     :: printf("the turn cancels because of its state\n"); goto cancel
#endif
     :: printf("the answer is lost\n")
     fi
  :: printf("the call is lost\n")
  fi;
  if
  :: printf("the owner is lost\n"); goto attempt
  :: hasTimeout = true
  fi;
cancel:
  hasCancel = true;
  if
  :: isCancelled[seen] = true; printf("the booking is cancelled\n")
  :: skip
  fi;
  if
  :: isCancelled[seen] -> goto done
  :: printf("the owner is lost\n"); goto attempt
  :: skip
  fi;
thrown:
  hasCodeThrown = true;
  if
  :: isFresh = true; goto again
  :: goto attempt
  :: skip
  fi;
failed:
  precedesThrow = precedesThrow || !isErratic;
  goto attempt;
done:
  skip
}
