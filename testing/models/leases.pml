/*
 * Leases and fencing: one object, its shard, and two tenancies that both want it.
 *
 * The shard is its committed log, so one step applies one entry. A batch that has been sent, and
 * the answer to one that has been applied, may arrive at any later time or never; a host may stand
 * still between any two steps. Each inline names the code that it stands for. An opening that renews
 * its tenancy (Tenancy.opened) is a first batch with a renewal in it.
 *
 * The object's state is the history of who wrote it: a 1, and then one bit for each write. So a
 * fork shows, and one state came before another if it is a prefix of it.
 *
 * ./check runs this as it is, and with each rule that is under an #ifdef taken out.
 */

#define P0 1 /* no turn starts without the lease, and nothing leaves a tenancy that has ended */
#define P1 2 /* a reply shows only what the shard has stored */
#define P2 4 /* a reply shows all that was stored before its turn */
#define P3 8 /* a commit comes from the holder, and follows from what is stored */

#ifndef PROMISES
#ifdef ANY_CLOCKS
#define PROMISES (P1 | P2 | P3)
#else
#define PROMISES (P0 | P1 | P2 | P3)
#endif
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

/* A tenancy's length in ticks. A host's clock may miss one tick in that many. */
#define LENGTH 2
#ifdef NO_DRIFT_MARGIN
#define RELIED_ON LENGTH
#else
#define RELIED_ON (LENGTH - 1)
#endif

/*
 * The first tenancy sends up to four batches, and may be ended. The second, its rival, sends up to
 * two; it is never ended, so its clock need not run. A batch has one operation.
 */
#ifndef MOST_BATCHES
#define MOST_BATCHES 4
#endif
#define batchesOf(t) (t == 0 -> MOST_BATCHES : 2)
#define NOBODY 2

mtype = { renewal, claim, commit, release, idle, claiming, live };

typedef Batch {
  mtype operation;
  byte goodFor; /* ticks left of RELIED_ON since it was first sent */
  byte age;     /* the shard's ticks since then, until it is applied */
  /* Of a commit or release; or, once a claim has won, of the grant. */
  byte epoch, sequence, state
}

typedef Host {
  mtype activation = idle;
  byte epoch, sequence, state;
  byte sent, answered, lastCommit; /* numbers of batches */
  byte validFor;
  Batch batch[MOST_BATCHES + 1]
}

typedef Tenancy {
  bool ended, endProposed;
  byte lastBatch, quietFor, endAfterBatch
}

Host host[2];
byte ticksUntilSlip;

Tenancy tenancy[2];
byte holder = NOBODY, epoch, sequence, stored = 1;

/* Outputs do not affect each other, so it is enough to follow any one through the gate. */
byte outputOf = NOBODY, outputAfterBatch, outputState;
bool outputIsFresh;

#define me host[t]
#define isPrefix(a, b) (a == b || a == b >> 1 || a == b >> 2 || a == b >> 3 || a == b >> 4)
#define holds(t, e) (holder == t && epoch == e)
#define countUp(ticks) ticks = (ticks < LENGTH -> ticks + 1 : LENGTH)
#define countDown(ticks) ticks = (ticks > 0 -> ticks - 1 : 0)

/* ---- Time ---- */

inline hostTick(t) {
  printf("host %d's clock ticks\n", t);
  countDown(me.validFor);
  for (i : 1 .. MOST_BATCHES) { countDown(me.batch[i].goodFor) }
  i = 0
}

/*
 * Expiry.observe. A batch is taken to reach the log the moment that it is sent. A replica that gets
 * it later, or restarts, only counts for longer.
 */
inline shardTick(t) {
  printf("the shard's clock ticks\n");
  countUp(tenancy[t].quietFor);
  for (i : tenancy[t].lastBatch + 1 .. me.sent) { countUp(me.batch[i].age) }
  i = 0
}

active proctype Time() {
  byte i;
  do
#ifdef ANY_CLOCKS
  :: d_step { shardTick(0) }
#else
  :: d_step { shardTick(0); hostTick(0); countDown(ticksUntilSlip) }
  :: d_step { ticksUntilSlip == 0 -> shardTick(0); ticksUntilSlip = LENGTH - 1 }
#endif
  od
}

/* ---- The shard ---- */

#define next me.batch[tenancy[t].lastBatch + 1]

/* Ledger.apply: only the next batch of a living tenancy has any effect. */
#ifdef ENDED_TENANCY_GOES_ON
#define isNext (tenancy[t].lastBatch < me.sent)
#else
#define isNext (tenancy[t].lastBatch < me.sent && !tenancy[t].ended)
#endif

/* Ledger.passesFence */
#ifdef NO_EPOCH_CHECK
#define passesFence (next.operation != commit || next.sequence == sequence + 1)
#else
#define passesFence (next.operation != commit || next.sequence == sequence + 1 && holds(t, next.epoch))
#endif

/* Ledger.claim */
#ifdef CLAIM_ALWAYS_WINS
#define isFree true
#else
#define isFree (holder == NOBODY || holder == t || tenancy[holder].ended)
#endif

/* Tenancies.end */
#ifdef END_IGNORES_RENEWAL
#define endHolds true
#else
#define endHolds (tenancy[t].endAfterBatch == tenancy[t].lastBatch)
#endif

/* To keep the search small, what no longer matters is forgotten. */
#define forget(b) b.operation = renewal; b.epoch = 0; b.sequence = 0; b.state = 0

inline apply() {
  printf("the shard applies host %d's %e\n", t, next.operation);
  if
  :: next.operation == commit ->
     promise(P3, holder == t && next.state >> 1 == stored);
     stored = next.state; sequence = next.sequence
  :: next.operation == claim && isFree ->
     holder = t; epoch++;
     next.epoch = epoch; next.sequence = sequence; next.state = stored
  :: next.operation == release && holds(t, next.epoch) -> holder = NOBODY
  :: else
  fi;
  if
  :: next.operation != claim -> forget(next)
  :: else
  fi;
  tenancy[t].quietFor = next.age; next.age = 0;
  tenancy[t].lastBatch++
}

proctype Shard(byte t) {
  do
  :: d_step { isNext && passesFence -> apply() }
  /* Expiry.overdue. Batches may get into the log ahead of the end. */
  :: d_step {
       !tenancy[t].ended && !tenancy[t].endProposed && tenancy[t].quietFor == LENGTH ->
       printf("the shard's leader proposes to end tenancy %d\n", t);
       tenancy[t].endProposed = true; tenancy[t].endAfterBatch = tenancy[t].lastBatch
     }
  :: d_step {
       tenancy[t].endProposed ->
       tenancy[t].ended = endHolds;
       printf("the shard applies the end; ended: %d\n", tenancy[t].ended);
       tenancy[t].endProposed = false; tenancy[t].endAfterBatch = 0
     }
  od
}

/* ---- A host ---- */

#define hasRoom (me.sent < batchesOf(t))
#define sealed me.batch[me.sent]
#define oldest me.batch[me.answered + 1]

/* Tenancy.mayRun */
#ifdef NO_CHECK_BEFORE_TURN
#define mayRun (me.activation == live)
#else
#define mayRun (me.activation == live && me.validFor > 0)
#endif

/* OutputGate.release */
#ifdef REPLY_BEFORE_COMMIT
#define isDurable true
#else
#define isDurable (outputAfterBatch <= me.answered)
#endif
#ifdef NO_CHECK_BEFORE_REPLY
#define mayLeave isDurable
#else
#define mayLeave (isDurable && me.validFor > 0)
#endif

/* CommitStream.seal */
inline seal(what) {
  me.sent++;
  printf("host %d sends batch %d, a %e\n", t, me.sent, what);
  sealed.operation = what;
  sealed.goodFor = RELIED_ON
}

inline startTurn() {
  printf("host %d runs a turn\n", t);
  promise(P0, holds(t, me.epoch) && !tenancy[t].ended)
}

/* Activation.commit. The next turn does not wait for it. */
inline write() {
  startTurn();
  me.sequence++; me.state = me.state << 1 | t;
  seal(commit);
  sealed.epoch = me.epoch; sealed.sequence = me.sequence; sealed.state = me.state;
  me.lastCommit = me.sent
}

/* Activation.respond */
inline hold(number) {
  outputOf = t; outputAfterBatch = number; outputState = me.state;
  outputIsFresh = isPrefix(stored, me.state)
}

/* Tenancy.applied */
inline takeAnswer() {
  printf("host %d hears that batch %d was applied\n", t, me.answered + 1);
#ifdef COUNT_FROM_ANSWER
  me.validFor = RELIED_ON;
#else
  me.validFor = oldest.goodFor;
#endif
  if
  :: oldest.operation == claim && oldest.epoch > 0 ->
     me.activation = live;
     me.epoch = oldest.epoch; me.sequence = oldest.sequence; me.state = oldest.state
  :: oldest.operation == claim && oldest.epoch == 0 -> me.activation = idle
  :: else
  fi;
  forget(oldest); oldest.goodFor = 0;
  me.answered++
}

proctype Holder(byte t) {
  do
  :: d_step { hasRoom -> seal(renewal) }
  :: d_step { hasRoom && me.activation == idle -> seal(claim); me.activation = claiming }
  :: d_step {
       hasRoom && me.activation == live ->
       seal(release); sealed.epoch = me.epoch;
       me.activation = idle; me.epoch = 0; me.sequence = 0; me.state = 0; me.lastCommit = 0
     }
  :: d_step { me.answered < tenancy[t].lastBatch -> takeAnswer() }

  :: d_step { hasRoom && mayRun -> write() }
  :: d_step { hasRoom && mayRun && outputOf == NOBODY -> write(); hold(me.lastCommit) }
#if !defined(ANY_CLOCKS) || defined(READ_BY_LEASE)
  :: d_step { mayRun && outputOf == NOBODY -> startTurn(); hold(me.lastCommit) }
#endif
  /* A read that is confirmed by quorum waits for a batch that has yet to be sent. */
  :: d_step { hasRoom && mayRun && outputOf == NOBODY -> startTurn(); hold(me.sent + 1) }

  :: d_step {
       outputOf == t && mayLeave ->
       printf("host %d replies\n", t);
       promise(P0, !tenancy[t].ended);
       promise(P1, isPrefix(outputState, stored));
       promise(P2, outputIsFresh);
       outputOf = NOBODY; outputAfterBatch = 0; outputState = 0; outputIsFresh = false
     }
  od
}

init {
  atomic { run Shard(0); run Shard(1); run Holder(0); run Holder(1) }
}
