/*
 * Leases by share: how a host may run a lost host's object before its own claim is committed.
 *
 * The object's lease names a tenancy that has ended, so it is an orphan. Two hosts compete for it,
 * and for the share that covers it. A host gets the share by winning the claim of some other orphan
 * in it. A leader answers a claim at once if the claimant has the share, and that leader may have
 * been deposed: it goes by a copy of the shard's state that was taken at any earlier time.
 *
 * A batch holds one operation. A tenancy ends at its host and in the log in one step, since
 * leases.pml covers the clocks.
 */

#define P0 1 /* no two hosts run the object */
#define P2 2 /* a host that runs it has its latest state and the next epoch */
#ifndef PROMISES
#define PROMISES (P0 | P2)
#endif
#define promise(which, kept) assert(!(PROMISES & which) || (kept))

#ifndef MOST_OPERATIONS
#define MOST_OPERATIONS 4 /* of the first host; the second has two */
#endif
#define FREE 2
#define LOST 3 /* the tenancy that ended before the model begins */
#define other (1 - h)

mtype = { claim, commit, release, claimAnotherOrphan, giveUpShare, absent, claiming, running };

/* ---- The shard, as committed and as some leader sees it ---- */

typedef Shard { byte holder = LOST, heir = FREE, epoch, value, applied[2]; bool hasEnded[2] };
Shard now, seen;

#define isOrphan(s) (s.holder == LOST || s.holder < FREE && s.hasEnded[s.holder % 2])

/* ---- The hosts ---- */

chan batches[2] = [MOST_OPERATIONS] of { mtype };
mtype state[2] = absent;
byte sent[2], answered[2], answeredAtClaim[2], claimBatch[2], giveUpBatch[2], epoch[2], value[2];

inline send(operation) {
  batches[h]!operation; sent[h]++
}

inline activate(s, itsEpoch) {
  state[h] = running; epoch[h] = itsEpoch; value[h] = s.value;
  printf("%d runs the object under epoch %d, from value %d\n", h, epoch[h], value[h]);
  promise(P0, state[other] != running)
}

#ifdef SHARE_IN_LEADERS_MEMORY
#define hasShare true
#else
#define hasShare (seen.heir == h)
#endif
#ifdef ANSWER_SETTLED_CLAIM
#define isUnsettled true
#else
#define isUnsettled (seen.applied[h] < claimBatch[h])
#endif
#ifdef TRUST_OLD_ANSWER
#define isFresh true
#else
#define isFresh (seen.applied[h] >= answeredAtClaim[h])
#endif
#ifdef FORGET_GIVING_UP
#define knowsOfGiveUp true
#else
#define knowsOfGiveUp (seen.applied[h] >= giveUpBatch[h])
#endif
#ifdef RELEASE_BEFORE_ANSWER
#define mayRelease true
#else
#define mayRelease (answered[h] >= claimBatch[h])
#endif
#ifdef CLAIM_IGNORES_SHARE
#define isOpenTo(h) true
#else
#define isOpenTo(h) (now.heir == FREE || now.heir == h)
#endif

#define maySend (!now.hasEnded[h] && sent[h] < (h == 0 -> MOST_OPERATIONS : 2))

proctype Host(byte h) {
  do
  :: d_step {
       maySend && state[h] == absent ->
       send(claim); claimBatch[h] = sent[h]; answeredAtClaim[h] = answered[h]; state[h] = claiming
     }
  :: d_step { maySend && now.heir != h && len(batches[h]) == 0 -> send(claimAnotherOrphan) }
  :: d_step { maySend && now.heir == h -> send(giveUpShare); giveUpBatch[h] = sent[h] }
  :: d_step { maySend && state[h] == running -> value[h]++; send(commit) }
  :: d_step {
       maySend && state[h] == running && mayRelease ->
       printf("%d releases the object\n", h); state[h] = absent; send(release)
     }
  /* Ledger.prepare, Inheritance.accepts and Tenancy.inherited */
  :: d_step {
       state[h] == claiming && isOrphan(seen) && hasShare && isUnsettled && isFresh && knowsOfGiveUp ->
       activate(seen, seen.epoch + 1);
       promise(P2, seen.value == now.value && !batches[h]??[commit])
     }
  /* Tenancy.applied. The answer is read from the lease as it is now. */
  :: d_step {
       !now.hasEnded[h] && answered[h] < now.applied[h] ->
       answered[h]++;
       if
       :: answered[h] == claimBatch[h] && state[h] == claiming && now.holder == h -> activate(now, now.epoch)
       :: answered[h] == claimBatch[h] && state[h] == claiming && now.holder != h -> state[h] = absent
       :: answered[h] == claimBatch[h] && state[h] == running -> promise(P2, now.holder == h && now.epoch == epoch[h])
       :: else
       fi
     }
  :: d_step {
       !now.hasEnded[h] ->
       printf("the tenancy of %d ends\n", h);
       now.hasEnded[h] = true; state[h] = absent; now.heir = (now.heir == h -> FREE : now.heir)
     }
  od
}

/* Ledger.apply */
proctype Log(byte h) {
  mtype operation;
  do
  :: d_step {
       !now.hasEnded[h] && len(batches[h]) > 0 ->
       batches[h]?operation; now.applied[h]++;
       printf("the shard applies %e of %d\n", operation, h);
       if
       :: operation == claim && (now.holder == FREE || now.holder == h || isOrphan(now) && isOpenTo(h)) ->
          now.heir = (isOrphan(now) -> h : now.heir); now.holder = h; now.epoch++
       :: operation == claimAnotherOrphan && now.heir == FREE -> now.heir = h
       :: operation == giveUpShare && now.heir == h -> now.heir = FREE
       :: operation == commit -> promise(P2, now.holder == h); now.value++
       :: operation == release && now.holder == h -> now.holder = FREE
       :: else
       fi;
       operation = 0
     }
  od
}

init {
  atomic { run Host(0); run Host(1); run Log(0); run Log(1) }
  do
  :: d_step {
       seen.holder = now.holder; seen.heir = now.heir; seen.epoch = now.epoch; seen.value = now.value;
       seen.applied[0] = now.applied[0]; seen.applied[1] = now.applied[1];
       seen.hasEnded[0] = now.hasEnded[0]; seen.hasEnded[1] = now.hasEnded[1]
     }
  od
}
