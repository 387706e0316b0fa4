# Messages and calls between objects

## The problem

An object could change only itself. Users could have called the HTTP interface from inside a turn, but a turn may run many times and may be rolled back after it has acted, and a
blocked turn earns a strike. We wanted messages that commit with a turn and are applied once and in order, and calls that wait for an answer. Objects that use neither must not pay for them.

## Messages

### Who delivers them

| | For | Against |
|---|---|---|
| The shard's leader, from an index | It needs no activation | Stores would have to find hosts, follow redirects and create homes. A failure has to reach object code anyway |
| The host, through an edge | No new routing | A cluster's messages would depend on its edges, queue behind clients, and take a further hop. A host would have to find a living edge |
| **The host, with an edge's routing code on its own loop** | One hop, and every rule of failover is reused | Hosts may now send calls and create homes |

We built only the last. The price in security is small, since a host can already write any object. It still cannot speak for a client, and an edge cannot speak for an object.

A message is a row of its sender's own state, so commit, rollback, fencing and backup needed no new code. A dormant sender is woken through the index of alarms. The owner keeps putting that
time off, so in good times no wake-up is ever sent, and a message that is settled within 1.5 s causes no such commit either.

### Exactly once, without a window

Idempotency keys looked like the natural tool, and are the wrong one. A key expires, so after a long outage a message would get `key_expired`, and nobody could tell whether it had been applied. Keys also give no order.
So the receiver keeps, for each sender, the id of the last message, for good. These rows and the outbox outlive a deletion. Otherwise a copy would be applied to the new object, and "send the balance
elsewhere, then delete myself" would lose the money.

**Our first idea for the id, a counter for each pair, had two faults.** The sending turn would have to read that counter, so a turn that sends to 1,000 cold receivers would be cut short for a load again and again. And a sender
restored from a backup would use its numbers a second time, so that its new messages were dropped as copies, silently. An id is therefore the sender's epoch and a number for the whole object. The host adds
the id of the pair's previous message later, outside the user's turn. A receiver whose last id is another one reports a gap.

### A message that fails

| | Against |
|---|---|
| Retry it for ever | One bad message stops its pair for good, and then fills the outbox |
| Drop it | Money is lost |
| The receiver sends a message back | Those would have to be exempt from the outbox's bound, or two full objects would block each other. Then nothing would bound them |
| **The receiver records the failure, and the sender's hook removes the message** | The pair pauses until that turn is durable |

The receiver has room for one failure, so it takes the next message only when the sender says that it has dealt with that one. An unknown method is recorded too, or a copy could succeed at a host with a newer jar after the
sender had refunded it.

### The model

`testing/models/messages.pml` was written after the first version of the code, and found no fault in it. It gives a counterexample for each of eleven rules that we take out. Three of them matter only after a restore: the epoch in the id, comparing
ids and not counts, and answering "forgotten" and not "applied" for a copy from before a recorded failure.

## Calls

### How a turn waits

| | Against |
|---|---|
| Block its thread | A host has 256 side threads, and a failover of a popular callee would take them all. The wait would count towards the time limit |
| Return a future, and let other turns run meanwhile | State changes under the author's feet, and a turn is no longer a transaction |
| Two turns: a request and a callback | That is a message, which exists already |
| **Cut the turn short, and run it again with the answer** | A turn with n calls runs n + 1 times, and must repeat its calls |

Turns are already cut short for loads, so authors have no new rule to learn except that arguments must not be random. The clock's readings are replayed, since `now()` is too natural an argument to forbid.

### What must not leak

A call waits at the output gate for earlier turns. But the calling turn's own writes cannot be made durable first, because the turn may still throw. So once a turn has written, it may call only read-only methods, which can
store nothing. This rule has a real cost: the first test object that we wrote broke it, by noting a message before making a call. It failed on its first run with a sentence that said what to do, so we kept the rule.

### Not twice

A call's key is derived from the key of its turn. Numbering the turn's calls would not do: a retry after a failover may find other state and skip a call, which would give new keys to all later ones. They are counted for each callee and method.
An alarm has no key, and its name and time will not do, since the same alarm may be set again. So an alarm's turn that makes its first call saves a key in the alarm and rings again.

**That key was first a UUIDv7, which was wrong.** Such a key expires by its age, used or not. One seed of the simulation made one while wall clocks had jumped, and the alarm failed with
`key_expired` for ever. An outage longer than the key window would have done the same, and the simulation had excused exactly that in its seeds with a short window. The key now carries no time, at the price of a
lookup and a small lasting mark for each such call.

A timeout that the caller does not catch is not recorded under the client's key. If it were, the client could only retry under a new key, and the callee would then apply twice.

### Cycles

Passing the chain of callers along finds a cycle within one request. It does not find two requests that make two objects call each other, which is the case that shows up only under load. For that, an object that has waited 0.1 s with another
object's call in its queue follows the chain of waits. Nothing is sent otherwise. Several objects of a cycle may find it at once, and then several calls fail.

## What it costs

Three nodes on one busy machine, 30, 80 and 150 ms apart, at b66a0ab. The sender is in the first region, and the far receiver 80 ms away. Single waits are medians of 20 or 40, and the bursts were run three times.

| | Same region | Far |
|---|---|---|
| A plain write | 36 ms | |
| A call that reads | 3 ms | 88 ms |
| A call that writes | 72 ms | |
| A message, from the sender's turn until the receiver's turn | 39 ms | 78 ms |
| 5,000 messages to one receiver | 1.0 to 1.2 s | 3.9 to 4.2 s |
| One message to each of 5,000 new objects, which all send one on to the same last object | 1.5 s, once | |

A pair's rate is set by its rounds of 256 messages, each of which takes a round trip and the receiver's commit. We did not try other sizes. A call that writes costs two commits, the callee's and then the caller's.

Objects that use none of this pay eight bytes of memory each. `HostCosts`, with 50,000 counters at 50,000 calls a second, gave 11.0 to 13.3 µs a call before and 11.1 to 13.0 after, in three alternating runs on a busy machine.

## What a review found

These were found by reading the code for places where two features meet. Each has a test that failed first.

### Full outboxes stopped for good

Turns for messages and turns for hooks shared one limit, twice that of clients. The reasoning was that clients could then never fill the last of the room. But other objects' messages could. Take a worker that starts an effect for each
message, and sends the result on from `onEffect`. Once a backlog had filled its outbox, every `onEffect` was rolled back for want of room, and only those turns could have made any. In `FullOutboxTest`, none of 120 jobs ever finished.
The same happened to an object that sends to itself, and to two objects that answer each other.

| | Against |
|---|---|
| No limit for messages and hooks | A slow receiver would no longer hold back its senders, so nothing would bound an outbox |
| A third limit, for hooks and for messages from an object that we also send to | It does nothing for a cycle of three |
| A limit that rises with the number of hops since the client | A long chain reaches the last class, and stops there |
| **A turn may exceed its limit if the outbox that it relieves is at least as full as its own** | Each message carries a number, and a ceiling is still needed for work that multiplies |

We built only the last (`OutboxAllowance`). In any cycle the fullest outbox can always deliver, and a sender that is less full is held back as before. The earlier test filled an outbox only through a client, the storm never came near
the limit, and the model has no limit at all.

### Three wrong answers

- **A 429 after a call.** A turn that called another object and then found its outbox full told the client that nothing had been applied. A client without a key of its own would send it afresh, and the callee would apply twice. It now gets a 504.
  Calls and full outboxes had separate tests.
- **`cycle` for a call that had been applied.** The callee broke a cycle by refusing a queued call without looking at its key. If that call was a retry, its caller was told of a failure in place of the first answer. The key is now
  checked first. We do not record the refusal, because an alarm or a hook would then get it again at every attempt. So a copy that the network has delayed may still apply, as after a timeout. The ring test made no retries.
- **An object's answer could be replayed by a client.** A call's key is a hash of things that the client knows, and the record did not say who had called. A client could so read the result of a method that serves only objects,
  or plant a result for the object to find. The calling object is now part of the call's fingerprint. Tokens already prevented this, since they scope a client's keys.

### A rolling upgrade dropped failures

Whether a failure had a hook to go to was decided by the jar of whoever owned the sender at that moment. The release that adds `send` also adds `onUndelivered`, so a failover to a host with the older jar logged the failure and dropped it,
and with it the refund. Each item now says whether its own jar had the hook, and if so waits for one that has, as an alarm does. The tests of mixed jars had covered only the receiver. [Effects](effects.md#an-owner-with-another-jar) had the same fault.

## Tests

`TradingStorm` mixes messages, calls, alarms, effects and deletions under all of the simulation's faults. It names each of seven planted bugs. Its first 6,000 seeds found nothing. The alarm's key showed only once other changes had given the seeds new histories. In `torture`, money is conserved
and each pair keeps its order. That check also breaks under three of the older planted bugs, and so does the new one for Yjs. Its editors never upload anything twice, because a real
client would repair whatever the server had lost, and hide it.

Torture's first check of calls could hardly fail. A forwarder was judged as a plain counter, and four faults with a planted bug passed, since calls were rare and those with unknown outcomes could explain any extra addition. It now calls all the time, and its callee
recognises an addition that comes twice.

Its first audits also failed when they should not have. They took the edges in turn, one for each object, so after a region was lost for good the same objects were always read through its edge. Each read now tries every edge.

## A gap that was not there

Seed 1081 of the storm reported a gap, although every message had arrived once and in order. A sender that had been replaced, and did not know it yet, resent a message whose failure its successor had long settled, and
was told that the outcome was forgotten. It could commit nothing, but it could log. The report now waits until the confirmation is durable, so only a true owner makes it. The suite plays 150 seeds, and this was one in 4,000.
