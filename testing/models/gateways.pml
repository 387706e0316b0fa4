/*
 * Gateways (Gateway, WrongGuesses, Peers): one lane at a site, two gateways, and an object's host.
 *
 * A gateway only passes messages on, so with its two links it is one queue in each direction. The
 * queue may stand still for any time, as when its gateway is frozen, and the site may give it up at
 * any moment without the host's knowing. A break loses the end of a queue. The break is told to
 * the site, by its own link or by the gateway's WayLost, which follows what has got through.
 *
 * One socket makes two calls, and each call that applies emits an event. With GUESS there is one
 * HTTP call instead, which goes to a wrong host first.
 *
 * ./check runs this as it is, and with each rule that is under an #ifdef taken out.
 */

#define ORDER 1   /* a socket's calls that apply do so in the order sent */
#define EVENTS 2  /* once all is quiet, the site has heard of the last event */
#define APPLIED 4 /* a call that was answered with applied: "no" never applies */

#ifndef PROMISES
#define PROMISES (ORDER | EVENTS | APPLIED)
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

#define CALLS 2
#define SUBSCRIPTIONS 3
#define FAULTS 2
#define ROOM 8

mtype = { SUBSCRIBE, SUBSCRIBED, CALL, DONE, NOT_HERE, EVENT, WAY_LOST, GUESSED, PASSED_ON };

/* The kind, the subscription, and then a call and its number, or the replaced one, or an event. */
chan up[2] = [ROOM] of { mtype, byte, byte, byte };
chan down[2] = [ROOM] of { mtype, byte, byte, byte };
byte faults;

/* The site. */
byte way, asked, subscription, lastSubscription, lastId, lastNumber, made, heardOf;
bool isOpen[CALLS + 1];
bool isGuessOut, mayHaveApplied, wasToldNo;

/* The host. A subscription's gateway counts from 1, and 0 means that it does not exist. */
byte gatewayOf[SUBSCRIPTIONS + 1], lastTaken[SUBSCRIPTIONS + 1], lastApplied, events;
bool hasApplied[CALLS + 1];

/* A subscription's calls all go through the gateway through which it began. */
inline send(call) {
  lastNumber++;
  up[way] ! CALL, subscription, call, lastNumber
}

inline giveUp() {
  asked = 0;
  subscription = 0;
  mayHaveApplied = mayHaveApplied || isGuessOut;
  isGuessOut = false
}

inline hear(g) {
  down[g] ? kind, id, one, other;
  if
  :: kind == WAY_LOST && g == way -> giveUp()
  :: kind == SUBSCRIBED && id == asked ->
     asked = 0;
     subscription = id;
     lastSubscription = id;
     lastNumber = 0;
     heardOf = (one > heardOf -> one : heardOf);
     for (i : 1 .. CALLS) {
       if
       :: isOpen[i] -> send(i)
       :: else
       fi
     }
  :: kind == EVENT && id == subscription -> heardOf = (one > heardOf -> one : heardOf)
  :: kind == DONE && id == subscription -> isOpen[one] = false
  :: kind == NOT_HERE && id == subscription && id != 0 -> giveUp()
  :: kind == NOT_HERE && id == 0 && isGuessOut ->
     isGuessOut = false;
     wasToldNo = !mayHaveApplied
  :: else
  fi
}

inline apply(call) {
  if
  :: !hasApplied[call] ->
     promise(ORDER, call > lastApplied);
     hasApplied[call] = true;
     lastApplied = call;
     events++;
     for (i : 1 .. SUBSCRIPTIONS) {
       if
       :: gatewayOf[i] != 0 -> down[gatewayOf[i] - 1] ! EVENT, i, events, 0
       :: else
       fi
     }
  :: else
  fi
}

inline serve(g) {
  up[g] ? kind, id, one, other;
  if
  :: kind == SUBSCRIBE ->
     /* A lane is the same lane through whichever gateway it speaks. */
     if
#ifdef LANE_PER_GATEWAY
     :: gatewayOf[one] == g + 1 -> gatewayOf[one] = 0
     :: else
#else
     :: gatewayOf[one] = 0
#endif
     fi;
     gatewayOf[id] = g + 1;
     down[g] ! SUBSCRIBED, id, events, 0
  :: kind == CALL ->
     if
     :: gatewayOf[id] != 0 && other == lastTaken[id] + 1 ->
        lastTaken[id]++;
        apply(one);
        down[g] ! DONE, id, one, 0
     :: else ->
        gatewayOf[id] = 0;
        down[g] ! NOT_HERE, id, 0, 0
     fi
  :: kind == GUESSED ->
     /* The wrong host has answered the gateway, which may or may not still have the call. */
     if
     :: down[g] ! NOT_HERE, 0, 0, 0
     :: up[g] ! PASSED_ON, 0, 0, 0;
#ifdef ANSWER_AND_PASS_ON
        down[g] ! NOT_HERE, 0, 0, 0
#else
        down[g] ! PASSED_ON, 0, 0, 0
#endif
     fi
  :: kind == PASSED_ON -> hasApplied[1] = true
  fi
}

/* All but the first few messages of the queue are lost. */
inline loseEnd(queue) {
  kept = len(queue);
  if
  :: kept > 0 -> kept--
  :: kept > 1 -> kept = 1
  :: kept = 0
  :: skip
  fi;
  other = len(queue);
  for (i : 1 .. other) {
    queue ? kind, id, one, spare;
    if
    :: i <= kept -> queue ! kind, id, one, spare
    :: else
    fi
  }
}

inline breakLink(g) {
  faults++;
  loseEnd(up[g]);
  loseEnd(down[g]);
#ifndef NO_WAY_LOST
  down[g] ! WAY_LOST, 0, 0, 0
#endif
}

#define tidy kind = 0; id = 0; one = 0; other = 0; spare = 0; kept = 0; i = 0

active proctype world() {
  mtype kind;
  byte id, one, other, spare, kept, i;
  do
#ifdef GUESS
  :: d_step { made == 0 -> made++; isGuessOut = true; up[way] ! GUESSED, 0, 0, 0 }
#else
  :: atomic {
       subscription == 0 && asked == 0 && lastId < SUBSCRIPTIONS ->
       if
       :: way = 0
       :: way = 1
       fi;
       lastId++;
       asked = lastId;
       up[way] ! SUBSCRIBE, asked, lastSubscription, 0
     }
  :: d_step { subscription != 0 && made < CALLS -> made++; isOpen[made] = true; send(made) }
  /* The first call runs out of time, with an unknown outcome. */
  :: d_step { isOpen[1] && faults < FAULTS -> faults++; isOpen[1] = false }
#endif
  :: d_step { faults < FAULTS -> faults++; giveUp() }
  :: atomic { faults < FAULTS -> breakLink(0); tidy }
  :: atomic { faults < FAULTS -> breakLink(1); tidy }
  :: atomic { nempty(up[0]) -> serve(0); tidy; promise(APPLIED, !wasToldNo || !hasApplied[1]) }
  :: atomic { nempty(up[1]) -> serve(1); tidy }
  :: atomic { nempty(down[0]) -> hear(0); tidy; promise(APPLIED, !wasToldNo || !hasApplied[1]) }
  :: atomic { nempty(down[1]) -> hear(1); tidy }
  :: len(up[0]) + len(up[1]) + len(down[0]) + len(down[1]) == 0 -> break
  od;
  promise(EVENTS, subscription == 0 || heardOf == events)
}
