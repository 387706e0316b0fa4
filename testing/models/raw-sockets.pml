/*
 * Raw sockets through failovers and lost messages (RawSockets, RawStream): one object, and two
 * lanes. All raw sockets of a lane share one stream, and close together if that has a gap.
 *
 * A turn answers a lane's message. It may write, and may send to either lane. What it has for its
 * own lane travels in its reply. A turn is real once its commit is stored, or any client has seen
 * something of it. One that never becomes real might as well not have run.
 *
 * ./check runs this as it is, and with each rule that is under an #ifdef taken out.
 */

#define NO_GAP 1 /* an open socket has got all that real turns have sent it, up to where it stands */
#define ONCE 2   /* no message takes effect twice */

#ifndef PROMISES
#define PROMISES (NO_GAP | ONCE)
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

#ifndef TURNS
#define TURNS 2
#endif
#define OWNERS 3
#define SUBSCRIPTIONS 2
#define bit(n) (1 << (n))

/* A place in a stream: the owner's epoch, and then the number of a batch. */
#ifdef NUMBERS_WITHOUT_EPOCHS
#define place(number) (number)
#else
#define place(number) (epoch * 8 + (number))
#endif
#define numberIn(at) ((at) % 8)

mtype = { BATCH, REPLY, RESUMED, MISSED };

/* The owner's memory. */
byte epoch = 1;
byte last[2];
bool isUnrecorded;
bool isDropped[2];

/* The row of the streams, as the shard has it. */
byte savedLast[2];
bool savedUnrecorded;

/* The output gate: what is to be stored, or to be sent, in order. */
#define STORE 2
chan gate = [8] of { byte, mtype, byte, byte, byte };
chan link[2] = [3] of { mtype, byte, byte };

/* The edges. */
byte seen[2];
bool isClosed[2], isSubscribed[2] = true;
byte awaited[2]; /* the turn whose reply the lane waits for */
bool isResent[2];
byte subscriptions;

/* What has really happened, as sets of turns. */
byte turns, real, sentTo[2], got[2], passed[2], repeats[TURNS + 1];

inline check() {
  promise(NO_GAP, isClosed[0] || (real & sentTo[0] & passed[0] & ~got[0]) == 0);
  promise(NO_GAP, isClosed[1] || (real & sentTo[1] & passed[1] & ~got[1]) == 0);
  promise(ONCE, !(real & bit(turns)) || !(real & repeats[turns]))
}

inline store(turn) {
  gate ! STORE, BATCH, last[0], last[1], turn * 2 + isUnrecorded
}

inline cut(lane) {
  isSubscribed[lane] = false;
  do
  :: link[lane] ? _, _, _
  :: empty(link[lane]) -> break
  od;
  /* A message without an answer is in doubt. Its socket closes, and the lane's others may stay. */
#ifdef RESEND_IN_DOUBT
  isResent[lane] = awaited[lane] != 0
#else
  awaited[lane] = 0
#endif
}

active proctype world() {
  byte me, to, a, b, c;
  mtype kind;
  bool writes, toOwn, toOther;
end:
  do
  :: atomic { turns < TURNS && len(gate) < 5 ->
       if :: me = 0 :: turns > 0 -> me = 1 fi;
       if
       :: isSubscribed[me] && !isClosed[me] && !isDropped[me] && (!awaited[me] || isResent[me]) ->
          turns++;
          repeats[turns] = (isResent[me] -> bit(awaited[me]) : 0);
          awaited[me] = turns;
          isResent[me] = false;
          if :: writes = true :: writes = false fi;
          if :: toOwn = true :: toOwn = false fi;
          if :: toOther = !isDropped[1 - me] :: toOther = false fi;
          if
          :: toOwn -> last[me] = place(numberIn(last[me]) + 1); sentTo[me] = sentTo[me] | bit(turns)
          :: else
          fi;
          if
          :: toOther ->
             last[1 - me] = place(numberIn(last[1 - me]) + 1);
             sentTo[1 - me] = sentTo[1 - me] | bit(turns)
          :: else
          fi;
          if
          :: writes -> store(turns)
#ifndef SEND_WITHOUT_RECORD
          :: !writes && toOther && !isUnrecorded -> isUnrecorded = true; store(0)
#endif
          :: else
          fi;
          if
          :: toOther && isSubscribed[1 - me] -> gate ! 1 - me, BATCH, turns, numberIn(last[1 - me]), 0
          :: else
          fi;
#ifdef OWN_BATCH_APART
          if
          :: toOwn -> gate ! me, BATCH, turns, numberIn(last[me]), 0
          :: else
          fi;
          gate ! me, REPLY, turns, 0, 0
#else
          gate ! me, REPLY, turns, (toOwn -> numberIn(last[me]) : 0), 0
#endif
       :: else
       fi;
       me = 0; writes = false; toOwn = false; toOther = false
     }

  /* The object has been quiet. */
  :: atomic { isUnrecorded && len(gate) < 6 -> isUnrecorded = false; store(0) }

  :: atomic { nempty(gate) && len(link[0]) < 3 && len(link[1]) < 3 ->
       gate ? to, kind, a, b, c;
       if
       :: to == STORE ->
          savedLast[0] = a; savedLast[1] = b; savedUnrecorded = c % 2;
          real = real | (bit(c / 2) & ~1);
          check()
       :: to != STORE -> link[to] ! kind, a, b
       :: to != STORE /* it is lost */
       fi;
       to = 0; kind = 0; a = 0; b = 0; c = 0
     }

  :: atomic { nempty(link[0]) || nempty(link[1]) ->
       if :: nempty(link[0]) -> me = 0 :: nempty(link[1]) -> me = 1 fi;
       link[me] ? kind, a, b;
       if
       :: kind == MISSED -> isClosed[me] = true
       :: kind == RESUMED -> isSubscribed[me] = true; seen[me] = b; passed[me] = bit(a + 1) - 1
       :: else ->
          real = real | bit(a);
          awaited[me] = (kind == REPLY && awaited[me] == a -> 0 : awaited[me]);
          if
          :: b != 0 ->
#ifndef IGNORE_GAPS
             isClosed[me] = isClosed[me] || b != numberIn(seen[me]) + 1;
#endif
             seen[me] = seen[me] - numberIn(seen[me]) + b;
             got[me] = got[me] | bit(a);
             passed[me] = bit(a + 1) - 1
          :: else
          fi
       fi;
       check();
       me = 0; kind = 0; a = 0; b = 0
     }

  /* The owner is lost, with all that it has not stored. */
  :: atomic { epoch < OWNERS && subscriptions < SUBSCRIPTIONS ->
       epoch++;
       do
       :: gate ? _, _, _, _, _
       :: empty(gate) -> break
       od;
       last[0] = savedLast[0]; last[1] = savedLast[1];
       isDropped[0] = isDropped[0] || savedUnrecorded;
       isDropped[1] = isDropped[1] || savedUnrecorded;
       isUnrecorded = false;
       cut(0); cut(1)
     }

  /* A lane subscribes, and says where it stands. The answer waits in the gate like any other. */
  :: atomic { subscriptions < SUBSCRIPTIONS && empty(gate) ->
       if :: me = 0 :: me = 1 fi;
       subscriptions++;
       cut(me);
       if
       :: isDropped[me] || seen[me] < last[me] -> gate ! me, MISSED, 0, 0, 0
       :: else -> gate ! me, RESUMED, turns, place(numberIn(last[me])), 0
       fi;
       me = 0
     }
  od
}
