# Dead letters

## The problem

A message whose receiver threw was logged and dropped, unless its sender had `onUndelivered`. The sender's client had long been told that the turn was saved.
Reading every path on which an item leaves the outbox gave this list:

| Path | Before | Now |
|---|---|---|
| The receiver throws, lacks the type or method, or refuses the arguments, and there is no hook | dropped | a dead letter |
| A message has waited a day for a jar that fits it | dropped | a dead letter |
| An effect fails, and there is no `onEffect` | dropped | a dead letter |
| A hook throws, or the jar has lost the hook or the type | retried for ever | the same. Nothing is lost, and a hook is promised each failure before later messages go on |
| A host is short of room for an effect's result | the effect runs again | the same |
| The receiver has forgotten a message's outcome | logged as a gap | the same. It needs states of different moments, which no backup of ours has |

## Where they are kept

They are lasting rows of the sender. One commit then moves an item between the outbox and the letters, in either direction, and failovers, moves and backups need no new code.
A built-in object that collects everybody's letters was rejected: it would be a hot spot, and a resend from it would have another `callingObject()`, which receivers check.

Letters have numbers of their own. The outbox's numbers looked good enough, but messages to different receivers fail out of that order, so a repeated "discard 1 to 250" could
have taken a letter that nobody had seen. With numbers in the order of failure, and a refusal of numbers that are yet to come, a request needs no idempotency key.

The bound is 1,000,000 letters or 1 GiB for each object. At the bound the failure waits in the outbox. That outbox may then fill, and a resend needs room in it, so only a discard would
have helped. A resend is therefore always admitted while the letters are full.

## How they are counted

Each shard keeps an index and a total, which follow from the head row as the index of alarms does. Stores put the totals into the vitals that they report anyway.
Asking every shard on each `status` was rejected, because `status` matters most when some shard does not answer. A plain write pays one test of a flag on its lease.

## A failure cost a whole round

The first version made each letter in the turn that would have run the hook. In the simulation, with the nearest replica in another region, it made 556 letters in 203 s.
The receiver's row had room for one failure, so each cost a round and a commit. That rate had always applied to failures. But a receiver with a bug would have filled its sender's outbox,
and had that sender's clients refused, far below the letters' bound.

Now an envelope may say that the message before it would only become a letter. The receiver then goes on, and records up to 8 KiB of failures, and the sender settles the whole round in one turn.
The same test keeps all 600 within its limit of 18 s. On three real nodes over loopback, on three cores that other tests shared, two runs of `checks/defects/dead-letters-through-an-upgrade.js`
kept 10,000 failures from one sender to one receiver in 15.3 and 6.9 s, and resent and delivered them in 3.6 and 2.2 s. Why keeping is three or four times slower was not studied.

`messages.pml` has this under `DEAD_LETTERS`. It holds, with and without a restore, and loses a message if the receiver keeps only its last failure.
The planted bug `GO_PAST_FAILURE` stopped breaking anything when the model's receiver gained the list, since that is the new protocol. It now also has the old receiver, which any message made forget.

## Before format 2

| Option | Why not |
|---|---|
| Drop, as before | a loss that a new host can avoid |
| Write the letters at once | older replicas would not index them, so replicas would differ, and nothing would wake the object later |
| Wait in the channel | one bad message would hold up its receiver for as long as a canary runs |

So the letter is parked in the outbox, as an effect whose class no jar has. 0af4bc01 keeps such an effect waiting, and the outbox keeps its object being woken.
The script above shows this with the real 0af4bc01 as the sender's owner.

## Tests

`DeadLetterStorm` sends failing messages under every fault of the simulation, with moves, deletions, duplicated and replayed requests, and a format that rises at different times on each node.
It demands that each accepted message is applied, kept or discarded, that none is there twice, and that every replica's count is right. The system test `DeadLettersTest` follows 300 letters through a kill,
a move, a deletion, a backup and a restore. The bound is tested from a head row that says that it is nearly reached, and not with a million real letters.
