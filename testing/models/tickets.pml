/*
 * The numbering of like independent calls: CallingTurn, IndependentCalls and LockCheck.
 *
 * A root calls a middle turn twice, and that calls a leaf twice. Each turn makes the same
 * independent call once, after its calls. A caller may give up on its callee at any moment, and the
 * callee then goes on alone. A check reaches the waiting turns one by one, in any order.
 *
 * OWN_KEY  No two calls are sent under one number.
 * ONCE     No number is used that an attempt without timeouts would not use, so a retry adds none.
 *
 * FORGETS_ANNOUNCED  A caller counts only what its callee's reply lists.
 * COUNT_ONLY         A number is the count of known calls, even if that one is taken.
 */
#define OWN_KEY 1
#define ONCE 2
#ifndef PROMISES
#define PROMISES (OWN_KEY | ONCE)
#endif

#define CALLS 7

/* Sets of numbers, as bits. A turn's index is its depth. */
byte known[3];
byte announced[2];

/* Whether the turn at this depth still waits for the one below. */
bool waits[2];
byte used;
byte number, i;

inline choose(turn) {
  d_step {
    number = 0;
    for (i : 0 .. 7) { number = number + (known[turn] >> i & 1) }
#ifndef COUNT_ONLY
    do
    :: known[turn] >> number & 1 -> number++
    :: else -> break
    od;
#endif
    i = 0
  }
}

/* A question that comes too late is refused, and so the call is not sent. */
inline ask(caller) {
  if
  :: waits[caller] -> announced[caller] = announced[caller] | 1 << number
  :: isAborted = true
  fi
}

inline callIndependently(turn) {
  choose(turn);
  isAborted = false;
  if :: turn > 0 -> ask(0) :: else fi;
  if :: turn > 1 -> ask(1) :: else fi;
  if
  :: isAborted
  :: else ->
    assert(!(PROMISES & OWN_KEY) || !(used >> number & 1));
    assert(!(PROMISES & ONCE) || number < CALLS);
    used = used | 1 << number;
    known[turn] = known[turn] | 1 << number
  fi
}

inline begin(caller) {
  waits[caller] = true;
  announced[caller] = 0;
  known[caller + 1] = known[caller]
}

/* An abort that is heard ends the attempt, so only one that is lost or late is followed here. */
inline end(caller) {
  if
  :: !isAborted && waits[caller] -> known[caller] = known[caller + 1]
  :: true
  fi;
#ifndef FORGETS_ANNOUNCED
  known[caller] = known[caller] | announced[caller];
#endif
  waits[caller] = false
}

active proctype attempt() {
  bool isAborted;
  byte middle, leaf;
  for (middle : 1 .. 2) {
    begin(0);
    for (leaf : 1 .. 2) {
      begin(1);
      callIndependently(2);
      end(1)
    }
    callIndependently(1);
    end(0)
  }
  callIndependently(0)
}
