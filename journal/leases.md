# Leases

## The problem

An owner must be able to answer a read from memory, and to start a turn without asking anybody. So it has
to know that nobody has replaced it. Two million leases cannot each be renewed, and a frozen owner cannot be
asked to let go.

## What a lease hangs on

| | Renewals | When it goes wrong |
|---|---|---|
| Each lease by itself | 2 million every second or so | |
| One liveness record for each host, in one group | one for each host | that group's election suspends every host at once, and each shard must learn of an end from it |
| **A tenancy for each host and shard, in that shard's log** | none extra under load: every batch is one | only that shard's objects wait |

Only the last was built. A tenancy is 2.5 s long, and an idle host renews it every 350 ms.

The host counts from when it first *sent* the last batch that was applied, and stops a tenth early. Replicas
count from when it *arrived* ([at first](failover-time.md), from when they applied it). The end is a log entry that names the last batch that the leader saw, and
is void if another came first. So no entry's outcome depends on a clock, and a broken clock can spoil a read
from memory but never a write. The simulation runs one seed in seven with clocks between 0.4 and 1.6 times true
speed, and quorum reads, to hold us to that.

A quorum read needed no mechanism of its own: it is an ordinary read whose reply waits for the next batch,
even an empty one. It took 37 ms from region a and 87 from c, against 2 ms from the lease.

## Suspending instead of dying

A host whose count has run out starts no turn and sends nothing, but keeps its objects. If its next batch is
applied, nobody replaced it. One client's write, with the owner stopped by SIGSTOP just before:

| Frozen for | The write waited | Epoch |
|---|---|---|
| 1.5 s (2 runs) | 1.54 s | the same |
| 2.0 s (2 runs) | 2.04 s | the same |
| 4 s (3 runs) | 2.70 to 2.72 s | the next, on another host |

A shorter tenancy would make that last figure smaller, but it has to outlast an election (1.65 s at the
median, 1.75 s at worst), or every change of leader would suspend every host of the shard.

## Smaller decisions

- **Epochs count 1, 2, 3**, instead of being the grant's log index. Many hosts' batches share one entry, so a
  claim, the end of its tenancy and another claim can all have the same index. Tenancies are numbered for the
  same reason.
- **A batch is taken whole or not at all.** If only the bad commit were refused, the answer to a *resent*
  batch would have to remember which one that was. Now "applied" is the whole answer, and a claim's outcome
  is read from the lease as it stands.
- **A fenced tenancy is not ended on the spot.** Its host still believes in it, and may still answer reads. It
  just can never renew again.
- **Edges ask about tenancies, not about objects.** One answer from the shard voids the hints for all of a dead
  host's objects. Until then their calls wait at the edge, and cause no claims.
- **Standbys hand objects back** once a host at home has renewed steadily for 3 s. Without that, a hot object
  would stay a wide-area trip from its leader for ever after a region came back.

## Wrong guesses

- *A living tenancy means that the object is being served.* A host that reaches its shard but no edge renews
  happily. Now an edge that has not reached a holder for 4 s says so in its claim, and the holder gives up an
  object that nobody has called for 2 s. If some edges still reach it, the others go on waiting; that would take relays.
- *A resend is harmless.* To the state, yes. But the leader logged each one, and every batch behind a gap, so a
  slow log got more to do. It now remembers what is on its way, and answers a resend with an empty entry, which
  reveals whether the first copy was dropped.
- *An edge should give up on a call after 3 s.* A turn may take 5, so a slow read was run again and again and
  never answered. Dead hosts and lost links are noticed by other means, so the time-out is now a last resort.
