/*
 * A standing heir: how the host that has a share may run any free object in it after one look at
 * the shard, with no wait for the log. journal/standing-heirs.md explains it.
 *
 * Two hosts compete for one object, and for the share that covers it. The log gives a share that
 * nobody has to either host, unasked, as it would at a failover. A host may look at the object in
 * any replica, which goes by a copy of the shard's state from any earlier time. The answer may be
 * kept for any time before it is used, as it is when states are loaded in bulk. A host without the
 * share needs a logged claim, and that wins only if the heir has handed the object on to it. A move
 * of the object, which also changes a free lease, needs the same and is not modelled apart.
 *
 * By default the heir logs a claim ahead of its first commit, and shows its epoch only once that is
 * applied. This is what the server does. A look then need not come after the host's commits and its
 * release, since the lease is held until those are applied. The server hands an object on by giving
 * up its share. With NO_CLAIMS, which is not built, the heir logs neither a claim nor a release, and
 * takes its epochs from a block that it has reserved in the log, so that a read needs no log entry.
 *
 * A batch holds one operation. A tenancy ends at its host and in the log in one step, since
 * leases.pml covers the clocks.
 */

#define P0 1          /* no two hosts run the object */
#define P2 2          /* a host that starts to run it has every write, and is never fenced */
#define EPOCHS_RISE 4 /* each activation that clients see has a higher epoch than the last */
#ifndef PROMISES
#define PROMISES (P0 | P2 | EPOCHS_RISE)
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

#ifndef MOST_OPERATIONS
#define MOST_OPERATIONS 4 /* of the first host; the second has one fewer */
#endif
#define NOBODY 2
#define EPOCHS_IN_BLOCK 2
#define other (1 - h)

mtype = { claim, commit, release, handOn, giveUpShare, reserve, absent, claiming, running };

/* ---- The shard, as committed and as some replica has shown it ---- */

typedef Shard { byte holder = NOBODY, heir = NOBODY, epoch, value, applied[2], lastReserved[2] };
Shard now, seen;
bool hasEnded[2];
byte epochCounter;

/* ---- The hosts. "changedAt" is the last batch that touched the object or gave up its share. ---- */

chan batches[2] = [MOST_OPERATIONS] of { mtype, byte };
mtype state[2] = absent;
byte sent[2], changedAt[2], claimBatch[2], epoch[2], lastUsedEpoch[2];
bool hasOwnLease[2];

byte highestShown;

inline send(operation) {
  batches[h]!operation, epoch[h]; sent[h]++
}

inline change(operation) {
  send(operation); changedAt[h] = sent[h]
}

#ifdef NO_CLAIMS
#define sendUnderLease change
#else
#define sendUnderLease send
#endif

inline answer() {
  promise(EPOCHS_RISE, epoch[h] > highestShown); highestShown = epoch[h]
}

inline activate(s, itsEpoch) {
  state[h] = running; epoch[h] = itsEpoch;
  printf("%d runs the object under epoch %d, from value %d\n", h, epoch[h], s.value);
  promise(P0, state[other] != running);
  promise(P2, s.value == now.value && !(batches[h]??[commit, _]))
}

inline stop() {
  state[h] = absent; epoch[h] = 0; hasOwnLease[h] = false; claimBatch[h] = 0
}

#ifdef TRUST_OLD_LOOK
#define isFresh true
#else
#define isFresh (seen.applied[h] >= changedAt[h])
#endif
#ifdef SHARE_COVERS_HELD_LEASE
#define isFree true
#else
#define isFree (seen.holder == NOBODY)
#endif
#ifdef LOOK_FROM_BEFORE_GRANT
#define hasShare (now.heir == h && now.applied[h] >= changedAt[h])
#else
#define hasShare (seen.heir == h)
#endif
#ifdef CLAIM_IGNORES_SHARE
#define isOpen true
#else
#define isOpen (now.heir != other)
#endif
#ifdef KEEP_OLD_BLOCK
#define epochToPass lastUsedEpoch[h]
#else
#define epochToPass (seen.epoch > lastUsedEpoch[h] -> seen.epoch : lastUsedEpoch[h])
#endif

#define maySend (!hasEnded[h] && sent[h] < MOST_OPERATIONS - h)
#define mayInherit (!hasEnded[h] && state[h] == absent && hasShare && isFree && isFresh)
#define blockStart (seen.lastReserved[h] - EPOCHS_IN_BLOCK)

proctype Host(byte h) {
  do
#ifdef NO_CLAIMS
  :: d_step {
       mayInherit && epochToPass < seen.lastReserved[h] ->
       lastUsedEpoch[h] = (epochToPass > blockStart -> epochToPass : blockStart) + 1;
       activate(seen, lastUsedEpoch[h]); answer()
     }
  :: d_step { maySend && now.heir == h && len(batches[h]) == 0 -> send(reserve) }
  :: d_step { state[h] == running && !hasOwnLease[h] -> stop() }
#else
  :: d_step {
       maySend && mayInherit ->
       activate(seen, seen.epoch + 1); change(claim); claimBatch[h] = sent[h];
#ifdef ANSWER_BEFORE_CLAIM_IS_LOGGED
       answer()
#endif
     }
  :: d_step {
       state[h] == running && claimBatch[h] > 0 && now.applied[h] >= claimBatch[h] ->
       promise(P2, now.holder == h && now.epoch == epoch[h]);
       claimBatch[h] = 0; hasOwnLease[h] = true;
#ifndef ANSWER_BEFORE_CLAIM_IS_LOGGED
       answer()
#endif
     }
#endif
  :: d_step { maySend && state[h] == absent -> change(claim); claimBatch[h] = sent[h]; state[h] = claiming }
  :: d_step {
       state[h] == claiming && now.applied[h] >= claimBatch[h] ->
       claimBatch[h] = 0;
       if
       :: hasOwnLease[h] -> activate(now, now.epoch); answer()
       :: else -> stop()
       fi
     }
  :: d_step { maySend && state[h] == running -> sendUnderLease(commit) }
  :: d_step { maySend && state[h] == running && hasOwnLease[h] -> stop(); sendUnderLease(release) }
#ifdef HAND_ON_WHILE_READING
  :: d_step { maySend && now.heir == h && state[h] != claiming -> change(handOn) }
#else
  :: d_step { maySend && now.heir == h && state[h] == absent -> change(handOn) }
#endif
  :: d_step {
       maySend && now.heir == h ->
#if defined(NO_CLAIMS) && !defined(GIVE_UP_WHILE_READING)
       if
       :: state[h] == running && !hasOwnLease[h] -> stop()
       :: else
       fi;
#endif
       change(giveUpShare)
     }
  :: d_step {
       !hasEnded[h] ->
       printf("the tenancy of %d ends\n", h);
       hasEnded[h] = true; stop();
       now.heir = (now.heir == h -> NOBODY : now.heir);
       now.holder = (now.holder == h -> NOBODY : now.holder);
       do
       :: nempty(batches[h]) -> batches[h]?_, _
       :: empty(batches[h]) -> break
       od;
       sent[h] = 0; changedAt[h] = 0; now.applied[h] = 0; now.lastReserved[h] = 0; lastUsedEpoch[h] = 0
     }
  od
}

inline reserveBlock() {
#ifdef NO_CLAIMS
  epochCounter = epochCounter + EPOCHS_IN_BLOCK; now.lastReserved[h] = epochCounter
#else
  skip
#endif
}

proctype Log(byte h) {
  mtype operation;
  byte itsEpoch;
  do
  :: d_step { !hasEnded[h] && now.heir == NOBODY -> printf("%d gets the share\n", h); now.heir = h; reserveBlock() }
  :: d_step {
       len(batches[h]) > 0 ->
       batches[h]?operation, itsEpoch; now.applied[h]++;
       printf("the shard applies %e of %d\n", operation, h);
       if
       :: operation == claim && (now.holder == h || now.holder == NOBODY && isOpen) ->
          now.holder = h; hasOwnLease[h] = hasOwnLease[h] || state[h] == claiming;
#if defined(NO_CLAIMS) && !defined(CLAIM_COUNTS_FROM_LEASE)
          epochCounter++; now.epoch = epochCounter
#else
          now.epoch++
#endif
       :: operation == commit ->
          promise(P2, (now.holder == h || now.holder == NOBODY && now.heir == h) && itsEpoch >= now.epoch);
          now.value++; now.epoch = itsEpoch
       :: operation == release && now.holder == h -> now.holder = NOBODY
       :: operation == handOn && now.heir == h && now.holder == NOBODY && !hasEnded[other] -> now.holder = other
       :: operation == giveUpShare && now.heir == h -> now.heir = NOBODY
       :: operation == reserve -> reserveBlock()
       :: else
       fi;
       operation = 0; itsEpoch = 0
     }
  od
}

init {
  atomic { run Host(0); run Host(1); run Log(0); run Log(1) }
  do
  :: d_step {
       seen.holder = now.holder; seen.heir = now.heir; seen.epoch = now.epoch; seen.value = now.value;
       seen.applied[0] = now.applied[0]; seen.applied[1] = now.applied[1];
       seen.lastReserved[0] = now.lastReserved[0]; seen.lastReserved[1] = now.lastReserved[1]
     }
  od
}
