/*
 * How a turn and its calls commit together: one root, two callees, and two attempts at one turn.
 * The root is the object whose turn began the calls. locks.pml has several turns at once.
 *
 * A call locks its callee and leaves a step, which is a set of writes, in memory. The root lists its
 * last step in each callee, and asks the callees to prepare exactly those. Each saves a prepared row,
 * and votes. The root's commit holds a decision row. It repeats its verdict until every callee has
 * confirmed that the step is applied, and then deletes the row. A callee may also ask for the verdict.
 *
 * A message that was ever sent may arrive at any later time, and any number of times. The notice of
 * an abort may be lost for good. So may calls, results, requests to prepare and votes, since the
 * root may give up at any time. Questions, verdicts and confirmations are repeated until they
 * arrive. There is no clock: a replaced owner goes on for ever, and only its shard stops it.
 *
 * Calls are not spelt out. A callee may at any time run a call of any attempt that has begun, on top
 * of any of that attempt's steps, and the root may or may not adopt the result. That stands for
 * resends, nested calls, caught failures and calls that run on after a time-out.
 *
 * With BACKUP, the three shards are copied at different moments. A host learns of its shard's hold
 * only from the result of a commit.
 */

#define ATOMIC       1   /* a callee applies what the committed attempt relied on, and nothing else */
#define ONCE         2   /* one attempt commits, and each callee applies it once */
#define ISOLATED     4   /* nothing changes a callee between a step and its application */
#define VISIBLE      8   /* an unlocked callee agrees with the root */
#define UNLOCKED     16  /* every run ends without locks, prepared rows and decision rows */
#define WHOLE_BACKUP 32  /* a restore comes to the whole turn, or to none of it */
#ifndef PROMISES
#define PROMISES 63
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

#ifndef STEPS
#define STEPS 2       /* calls that are run, in all */
#endif
#ifndef FAILOVERS
#define FAILOVERS 2   /* of the root and the callees together */
#endif
#define VOTES 1
#define VERDICTS 2
#define CONFIRMATIONS 3
#ifndef NOT_HELD
#define NOT_HELD 0    /* which of those three ignore a backup's hold */
#endif
#define OWNERS (FAILOVERS + 1)
#define bit(n) (1 << (n))
#define has(set, n) (((set) & bit(n)) != 0)

/* ---- The root. Its owners are named by their epochs, and the attempts are 1 and 2. ---- */

mtype = { running, voting, committing, over };
byte epoch = 1, committed, decisions;    /* in its shard: the key's record, and the decision rows */
byte knows[OWNERS + 1];                  /* the decision rows in each owner's memory */
bool isDone[OWNERS + 1];                 /* that owner has the key's record */
byte attempts, bornIn[3];
mtype phase[3];
#define at(t, p) (2 * ((t) - 1) + (p))
byte named[4];                           /* the attempt's list: its last step in each callee */
byte reliedOn[4];                        /* for the checks: all steps whose results it has used */
#define isOpen(t) (phase[t] != 0 && phase[t] != over)

/* ---- The callees, 0 and 1. A state is the set of the steps that it contains. ---- */

typedef Rows { byte applied, version, preparedFor, preparedStep };
Rows disk[2], memory[2];
chan stream[2] = [3] of { byte, byte, byte, byte };    /* commits on their way to the shard */
byte holder[2], held[2];                 /* in memory only: the lock, and its steps */
#define isSaved(p) (len(stream[p]) == 0)
#define hasRoom(p) (len(stream[p]) < 3)

/* The epochs of a callee's owner, and of a replaced one that has saved all it did and has no prepared row. */
byte calleeEpoch[2] = 1, idleEpoch[2];

typedef Step { byte attempt, callee, parent, writes, version, madeIn };
Step step[STEPS + 1];                    /* no number is used twice, as with epoch and count */
byte steps, failovers;
bool hasClientWritten;

/* ---- The network: sets of at(t, p) ---- */

byte votes, questions, saidCommitted, saidAborted, confirmations;
byte requests[4];                        /* the step that each callee was asked to prepare */

/* ---- A backup. Shard 2 is the root's. A host hears of the hold with the result of a batch. ---- */

byte copied, holding, committedCopy, decisionsCopy;
Rows copy[2];
#define mayLeave(shard, kind) (!has(holding, shard) || NOT_HELD == kind)
#define rootMaySay(o) mayLeave(2 + o, VERDICTS)    /* a replaced owner goes on holding */
#define owed(t, p) (t == 0 -> 0 : reliedOn[at(t, p)])
#define outcome(state, rows) \
  (state.applied | (has(rows, state.preparedFor) -> step[state.preparedStep].writes : 0))

inline hearsFrom(shard) {
  if
  :: has(copied, shard) && copied != 7 -> holding = holding | bit((shard == 2 -> 2 + epoch : shard))
  :: else
  fi
}

inline save(p) {
  stream[p]!memory[p].applied, memory[p].version, memory[p].preparedFor, memory[p].preparedStep
}

inline assign(to, from) {
  to.applied = from.applied; to.version = from.version;
  to.preparedFor = from.preparedFor; to.preparedStep = from.preparedStep
}

inline unlock(p) { holder[p] = 0; held[p] = 0 }

inline resolve(p) { memory[p].preparedFor = 0; memory[p].preparedStep = 0; save(p); unlock(p) }

#ifdef VOTE_EARLY
#define mayVote(p) true
#else
#define mayVote(p) isSaved(p)
#endif
#ifdef ACK_EARLY
#define mayConfirm(p) true
#else
#define mayConfirm(p) isSaved(p)
#endif
#ifdef OLD_CALLEE_CONFIRMS
#define firstToConfirm(t, p) 1
#else
#define firstToConfirm(t, p) step[named[at(t, p)]].madeIn
#endif
#ifdef VERDICT_EARLY
#define isDecided(o, t) (has(knows[o], t) || (bornIn[t] == o && phase[t] == committing))
#else
#define isDecided(o, t) has(knows[o], t)
#endif
#ifdef ABORT_IN_FLIGHT
#define mayGiveUp(t) (isOpen(t) && !has(saidAborted, at(t, 0)))
#else
#define mayGiveUp(t) (phase[t] == running || phase[t] == voting)
#endif
#ifdef OLD_ROOT_ANSWERS
#define isPast(o, t) (bornIn[t] != o || phase[t] == over)
#else
#define isPast(o, t) (bornIn[t] < o || (bornIn[t] == o && phase[t] == over))
#endif
#ifdef NO_FENCE
#define passesFence(t) true
#else
#define passesFence(t) (bornIn[t] == epoch)
#endif
#ifdef PREPARE_ANY_STEP
#define toPrepare(t, p) (has(held[p], steps) -> steps : requests[at(t, p)])
#else
#define toPrepare(t, p) requests[at(t, p)]
#endif
#ifdef IGNORE_LOST_PARENT
#define mayBuildOn(p, s) true
#else
#define mayBuildOn(p, s) (s == 0 || has(held[p], s))
#endif
#ifdef HEIR_IGNORES_ROW
#define inheritedLock(p) 0
#else
#define inheritedLock(p) disk[p].preparedFor
#endif
#ifdef NEVER_ASK
#define ASKS false
#else
#define ASKS true
#endif

#define allIn(set, t) \
  ((named[at(t, 0)] == 0 || has(set, at(t, 0))) && (named[at(t, 1)] == 0 || has(set, at(t, 1))))

/* What the owner that began attempt t does with it. */
#define ATTEMPT(t) \
  :: d_step { phase[t] == running -> phase[t] = voting; \
       requests[at(t, 0)] = named[at(t, 0)]; requests[at(t, 1)] = named[at(t, 1)] } \
  :: atomic { mayGiveUp(t) -> \
       phase[t] = (phase[t] == committing -> committing : over); \
       if \
       :: phase[t] == over -> \
          named[at(t, 0)] = 0; named[at(t, 1)] = 0; reliedOn[at(t, 0)] = 0; reliedOn[at(t, 1)] = 0 \
       :: else \
       fi; \
       if \
       :: saidAborted = saidAborted | bit(at(t, 0)) | bit(at(t, 1)) \
       :: phase[t] == over /* the notice is lost */ \
       fi } \
  :: d_step { phase[t] == voting && allIn(votes, t) -> phase[t] = committing } \
  :: d_step { phase[t] == committing && passesFence(t) -> /* the commit point */ \
       promise(ONCE, committed == 0); \
       committed = t; decisions = decisions | bit(t); hearsFrom(2); \
       knows[bornIn[t]] = knows[bornIn[t]] | bit(t); isDone[bornIn[t]] = true; phase[t] = over } \
  :: d_step { has(knows[epoch], t) && allIn(confirmations, t) -> \
       knows[epoch] = knows[epoch] & ~bit(t) } \
  :: d_step { has(decisions, t) && !has(knows[epoch], t) -> \
       decisions = decisions & ~bit(t); hearsFrom(2) }

/* What owner o, which may have been replaced, says to callee p about attempt t. */
#define VERDICT(o, t, p) \
  :: d_step { o <= epoch && isDecided(o, t) && named[at(t, p)] != 0 && rootMaySay(o) \
              && !has(saidCommitted, at(t, p)) -> saidCommitted = saidCommitted | bit(at(t, p)) } \
  :: d_step { o <= epoch && has(questions, at(t, p)) && isPast(o, t) && !has(knows[o], t) \
              && !has(saidAborted, at(t, p)) -> saidAborted = saidAborted | bit(at(t, p)) }

#define OWNER(o) \
  :: d_step { o <= epoch && !isDone[o] && attempts < 2 && !(bornIn[1] == o && isOpen(1)) -> \
       attempts++; bornIn[attempts] = o; phase[attempts] = running } \
  VERDICT(o, 1, 0) VERDICT(o, 1, 1) VERDICT(o, 2, 0) VERDICT(o, 2, 1)

/* Callee p runs a call of attempt t on top of step s, or of its own state if s is 0. */
#define CALL(t, p, s) \
  :: d_step { steps < STEPS && t <= attempts && memory[p].preparedFor == 0 \
              && (holder[p] == 0 || holder[p] == t) && mayBuildOn(p, s) \
              && (s == 0 || (s <= steps && step[s].attempt == t && step[s].callee == p)) -> \
       steps++; step[steps].attempt = t; step[steps].callee = p; step[steps].parent = s; \
       step[steps].writes = bit(steps) | (has(held[p], s) -> step[s].writes : 0); \
       step[steps].version = memory[p].version; step[steps].madeIn = calleeEpoch[p]; \
       holder[p] = t; held[p] = held[p] | bit(steps) }

#define slotOf(s) at(step[s].attempt, step[s].callee)
#define RESULT(s) \
  :: d_step { s <= steps && phase[step[s].attempt] == running \
              && named[slotOf(s)] == step[s].parent -> \
       named[slotOf(s)] = s; reliedOn[slotOf(s)] = reliedOn[slotOf(s)] | bit(s) }

#define CALLS_ON(s) CALL(1, 0, s) CALL(1, 1, s) CALL(2, 0, s) CALL(2, 1, s)

#define PARTICIPANT(t, p) \
  :: d_step { requests[at(t, p)] != 0 && holder[p] == t \
              && memory[p].preparedFor == 0 && has(held[p], toPrepare(t, p)) && hasRoom(p) -> \
       memory[p].preparedStep = toPrepare(t, p); memory[p].preparedFor = t; held[p] = 0; save(p) } \
  :: d_step { memory[p].preparedFor == t && mayVote(p) && mayLeave(p, VOTES) && phase[t] == voting \
              && !has(votes, at(t, p)) -> votes = votes | bit(at(t, p)) } \
  :: d_step { ASKS && memory[p].preparedFor == t && !has(questions, at(t, p)) -> \
       questions = questions | bit(at(t, p)) } \
  :: d_step { memory[p].preparedFor == t && has(saidCommitted, at(t, p)) && hasRoom(p) -> \
       promise(ISOLATED, step[memory[p].preparedStep].version == memory[p].version); \
       promise(ONCE, memory[p].applied == 0); \
       memory[p].applied = step[memory[p].preparedStep].writes; memory[p].version++; \
       promise(ATOMIC, committed == t && memory[p].applied == reliedOn[at(t, p)]); \
       resolve(p) } \
  :: d_step { memory[p].preparedFor == t && has(saidAborted, at(t, p)) && hasRoom(p) -> resolve(p) } \
  :: d_step { has(saidCommitted, at(t, p)) && memory[p].preparedFor != t && mayConfirm(p) \
              && mayLeave(p, CONFIRMATIONS) && !has(confirmations, at(t, p)) -> \
       confirmations = confirmations | bit(at(t, p)) } \
  :: d_step { has(saidCommitted, at(t, p)) && idleEpoch[p] >= firstToConfirm(t, p) \
              && mayLeave(p, CONFIRMATIONS) && !has(confirmations, at(t, p)) -> \
       confirmations = confirmations | bit(at(t, p)) }

#define CALLEE(p) \
  PARTICIPANT(1, p) PARTICIPANT(2, p) \
  :: d_step { holder[p] != 0 && memory[p].preparedFor == 0 -> unlock(p) /* for any reason */ } \
  :: d_step { !isSaved(p) -> \
       stream[p]?disk[p].applied, disk[p].version, disk[p].preparedFor, disk[p].preparedStep; \
       hearsFrom(p) } \
  :: d_step { failovers < FAILOVERS && attempts > 0 -> \
       idleEpoch[p] = (isSaved(p) && disk[p].preparedFor == 0 -> calleeEpoch[p] : idleEpoch[p]); \
       calleeEpoch[p]++; \
       do :: !isSaved(p) -> stream[p]?_, _, _, _ :: else -> break od; \
       failovers++; assign(memory[p], disk[p]); holder[p] = inheritedLock(p); held[p] = 0; \
       hearsFrom(p) } \
  :: d_step { holder[p] == 0 && memory[p].applied != owed(committed, p) -> \
       promise(VISIBLE, false) /* it would serve a read that disagrees with the root */ }

active proctype World() {
  do
  ATTEMPT(1) ATTEMPT(2)
  CALLEE(0) CALLEE(1)
  OWNER(1) OWNER(2)
#if FAILOVERS > 1
  OWNER(3)
#endif
#if FAILOVERS > 2
  OWNER(4)
#endif
  CALLS_ON(0) RESULT(1) CALLS_ON(1) RESULT(2)
#if STEPS > 2
  CALLS_ON(2) RESULT(3)
#endif
#if STEPS > 3
  CALLS_ON(3) RESULT(4)
#endif
  :: d_step { failovers < FAILOVERS ->
       failovers++; epoch++; knows[epoch] = decisions; isDone[epoch] = (committed != 0);
       hearsFrom(2) }
  :: d_step { !hasClientWritten && steps > 0 && holder[0] == 0 && hasRoom(0) ->
       hasClientWritten = true; memory[0].version++; save(0) }
#ifdef BACKUP
  :: d_step { !has(copied, 0) -> copied = copied | 1; assign(copy[0], disk[0]) }
  :: d_step { !has(copied, 1) -> copied = copied | 2; assign(copy[1], disk[1]) }
  :: d_step { !has(copied, 2) ->
       copied = copied | 4; committedCopy = committed; decisionsCopy = decisions }
  :: d_step { copied == 7 -> /* what a restore would come to */
       promise(WHOLE_BACKUP, outcome(copy[0], decisionsCopy) == owed(committedCopy, 0)
                          && outcome(copy[1], decisionsCopy) == owed(committedCopy, 1)) };
     break
#endif
  :: timeout ->
     d_step {
       promise(UNLOCKED, holder[0] == 0 && holder[1] == 0
                      && disk[0].preparedFor == 0 && disk[1].preparedFor == 0);
       promise(UNLOCKED, decisions == 0);
       promise(ATOMIC, disk[0].applied == owed(committed, 0)
                    && disk[1].applied == owed(committed, 1)) };
     break
  od
}
