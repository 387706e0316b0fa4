/*
 * A replica that runs as two processes (Incarnations), with the restart gate.
 *
 * A group has the replicas a, b and c. At any moment a second process starts under c's id, with an
 * empty disk, and the first goes on running. The replicas a and b restart on their own disks, alone
 * or together, and forget all that they knew about processes. Any process may reach any other at any
 * time, so the model leaves out the guard in the transport, which only shortens such stories. No
 * clock is trusted: the second process may begin with a higher incarnation number or a lower one.
 *
 * An election and its first commit are one step, and logs hold only committed entries, so a log is
 * just its length. A round of probes takes one step for each answer. A process that is superseded
 * after its gate ends here. In fact it starts again, and is then the second process of a new story.
 *
 * With REOPENING, any process may also start its replica again, as after a failed write. It keeps
 * the numbers that it has heard of, and forgets which it has heeded.
 *
 * With HEED_ANY_PROCESS, incarnations are ignored. That was the design up to d105f5d5.
 */

#define NOTHING_LOST 1 /* every leader has every committed entry */
#ifndef PROMISES
#define PROMISES NOTHING_LOST
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

#ifndef RESTARTS
#define RESTARTS 2
#endif
#define LAST_INDEX 2
#define LAST_INCARNATION 11

/* The processes 0 and 1 are a and b. Both 2 and 3 are c. */
#define SECOND 3
#define idOf(p) (p == SECOND -> 2 : p)
#define at(p, id) (3 * (p) + (id))
#define thirdOf(p, q) (3 - idOf(p) - idOf(q))

byte last = 1, restartsLeft = RESTARTS;
byte length[4], floor[4];
bool running[4], admitted[4];

/* ---- Incarnations ---- */

/* No two processes draw the same number. An odd one is nobody's, and only ends its predecessor. */
byte own[4];
#define residue(p) (p == SECOND -> 0 : 2)

byte newest[12];     /* the highest that the process has heard of, for each id */
byte heeded[12];     /* the one that it last took a message from */
bool knownAtGate[12];

/* ---- The round of probes ---- */

bool heard[12];
byte viewOfThird[12]; /* which incarnation of the remaining replica that answer named */

bool isHeeded; /* scratch: false between steps */
byte i;

inline forgetRound(asker) {
  for (i : 0 .. 2) { heard[at(asker, i)] = false; viewOfThird[at(asker, i)] = 0 }
}

inline outnumber(beginner, number) {
  own[beginner] = number + 1;
  do :: own[beginner] % 4 != residue(beginner) -> own[beginner]++ :: else -> break od;
  newest[at(beginner, idOf(beginner))] = own[beginner];
  admitted[beginner] = false; floor[beginner] = 0;
  forgetRound(beginner)
}

inline forgetPeers(starter) {
  for (i : 0 .. 2) {
    newest[at(starter, i)] = (i == idOf(starter) -> own[starter] : 0); heeded[at(starter, i)] = 0; knownAtGate[at(starter, i)] = false
  }
}

inline end(ending) {
  running[ending] = false; admitted[ending] = false;
  own[ending] = LAST_INCARNATION; length[ending] = 0; floor[ending] = 0;
  forgetPeers(ending)
}

inline learn(learner, id, number) {
  if
  :: number > newest[at(learner, id)] ->
     newest[at(learner, id)] = number; knownAtGate[at(learner, id)] = false;
     heard[at(learner, id)] = false; viewOfThird[at(learner, id)] = 0
  :: else
  fi
}

/* Incarnations.isStranger: it passed its gate without knowing of the receiver's present life. */
#ifdef HEED_ANY_NEWER
#define isStranger(p, q) false
#else
#define isStranger(p, q) (admitted[q] && admitted[p] && heeded[at(q, idOf(p))] != 0 && \
    heeded[at(q, idOf(p))] != own[p] && \
    !(knownAtGate[at(p, idOf(q))] && newest[at(p, idOf(q))] == own[q]))
#endif

/* Incarnations.receive */
inline deliver(from, to) {
#ifdef HEED_ANY_PROCESS
  isHeeded = true
#else
  learn(to, idOf(from), own[from]);
#ifndef NO_HEARSAY
  learn(to, thirdOf(from, to), newest[at(from, thirdOf(from, to))]);
#endif
  if
  :: newest[at(from, idOf(to))] > own[to] ->
     printf("%d has been superseded\n", to);
     if
     :: admitted[to] -> end(to)
     :: else -> outnumber(to, newest[at(from, idOf(to))])
     fi;
     isHeeded = false
  :: else ->
     if :: isStranger(from, to) -> learn(to, idOf(from), own[from] + 1) :: else fi;
     isHeeded = newest[at(to, idOf(from))] == own[from];
     heeded[at(to, idOf(from))] = (isHeeded -> own[from] : heeded[at(to, idOf(from))])
  fi
#endif
}

#define mayTalk(p, q) (running[p] && running[q] && idOf(p) != idOf(q) && \
    own[p] < LAST_INCARNATION && own[q] < LAST_INCARNATION)

inline exchange(one, other) {
  deliver(one, other);
  if :: isHeeded -> deliver(other, one) :: else fi
}

/* RestartGate.isCurrent */
#if defined(HEED_ANY_PROCESS) || defined(NO_HEARSAY) || defined(ANSWERS_MAY_DISAGREE)
#define counts(p, id) heard[at(p, id)]
#else
#define counts(p, id) (heard[at(p, id)] && viewOfThird[at(p, id)] == newest[at(p, 3 - idOf(p) - id)])
#endif
#define hasHeardBoth(p) (counts(p, ((idOf(p) + 1) % 3)) && counts(p, ((idOf(p) + 2) % 3)))

#define withPeer(q) \
  :: d_step { mayTalk(p, q) -> deliver(p, q); isHeeded = false; i = 0 } \
  :: d_step { \
       mayTalk(p, q) && !admitted[p] -> \
       exchange(p, q); \
       if \
       :: isHeeded -> \
          printf("%d hears from %d\n", p, q); \
          heard[at(p, idOf(q))] = true; \
          viewOfThird[at(p, idOf(q))] = newest[at(q, thirdOf(p, q))]; \
          floor[p] = (length[q] > floor[p] && length[q] > length[p] -> length[q] : floor[p]) \
       :: else \
       fi; \
       isHeeded = false; i = 0 \
     } \
  :: d_step { \
       mayTalk(p, q) && admitted[p] && admitted[q] && floor[p] == 0 && \
       length[q] <= length[p] && floor[q] <= length[p] -> \
       exchange(p, q); \
       if \
       :: isHeeded -> \
          printf("%d is elected by %d, with %d entries of %d\n", p, q, length[p], last); \
          promise(NOTHING_LOST, length[p] == last); \
          last = (last < LAST_INDEX -> last + 1 : last); \
          length[p] = last; length[q] = last; floor[q] = 0 \
       :: else \
       fi; \
       isHeeded = false; i = 0 \
     }

proctype Process(byte p) {
  do
  withPeer(0) withPeer(1) withPeer(2) withPeer(SECOND)
  :: d_step {
       running[p] && !admitted[p] && hasHeardBoth(p) ->
       printf("%d is let in, as incarnation %d\n", p, own[p]);
       admitted[p] = true;
       forgetRound(p);
       for (i : 0 .. 2) { knownAtGate[at(p, i)] = true }
       i = 0
     }
  :: d_step {
       p < 2 && restartsLeft > 0 ->
       printf("%d restarts\n", p);
       restartsLeft--; outnumber(p, own[p]); forgetPeers(p); i = 0
     }
#ifdef REOPENING
  :: d_step {
       running[p] && own[p] < LAST_INCARNATION && restartsLeft > 0 ->
       printf("%d opens its files again\n", p);
       restartsLeft--; outnumber(p, own[p]);
       for (i : 0 .. 2) { heeded[at(p, i)] = 0; knownAtGate[at(p, i)] = false }
       i = 0
     }
#endif
  :: d_step { own[p] == 0 -> running[p] = true; outnumber(p, 0); i = 0 }
  :: d_step { own[p] == 0 -> running[p] = true; outnumber(p, 6); i = 0 }
  od
}

init {
  byte p;
  atomic {
    for (p : 0 .. 2) {
      running[p] = true; admitted[p] = true; length[p] = 1; own[p] = (p == 2 -> 6 : 2);
      for (i : 0 .. 2) {
        newest[at(p, i)] = (i == 2 -> 6 : 2); heeded[at(p, i)] = (i == p -> 0 : newest[at(p, i)]);
        knownAtGate[at(p, i)] = true
      }
    }
    i = 0;
    for (p : 0 .. SECOND) { run Process(p) }
  }
}
