# Sockets through a failover

## The problem

A socket ends at the edge and must outlive its object's owner, with no event missed or repeated. Its calls
must apply in the order sent, even though the edge resends them and old copies may still be on their way.

## Keeping calls in order

| | Price |
|---|---|
| One call at a time for each socket | 33 calls a second at 30 ms |
| The object stores each socket's last call number | a durable record for every socket, and nobody knows when to delete it |
| **Number the calls within the room's subscription** | two numbers in the host's memory for each edge |

A host takes only the next number of a subscription that it has. A new activation has none, and subscribing
again names the old subscription as void. So a delayed copy finds nothing to belong to. After any trouble the
edge subscribes again, and resends what is unanswered, in order, under the same keys.

That rests on each resent call getting the answer that its first copy got, or else having been followed by
nothing. Three things had to change to make it so:

- A call that *failed* is recorded under its key like one that succeeded. Otherwise it could fail, its successor
  could apply, and its resend could then succeed.
- A refusal for overload ends the subscription, for the same reason.
- An unkeyed read leaves no record. If a later write from its socket is already out, it is answered
  `unavailable` instead of being run again, since it might see that write. Holding each write back until earlier reads
  were answered would also have done, but would add up to a round trip to writes when nothing has failed.

### When hosts run different jars

The list above assumed that every host judges a call alike. During an upgrade they do not, and `MixedJarsTest` shows three ways in which a call applied after
its successor. The old jar lacks the method, or cannot bind its arguments, or takes the method for a read. None of these left a record. If that answer was lost in a failover,
the resend ran on the new jar. No test had seen this, because the simulation gives all hosts the same types.

| Option | Price |
|---|---|
| End the subscription, as for overload | one client's malformed calls would interrupt every socket of the room |
| Fail the open calls whenever the jar changes | every rolling upgrade would fail calls on busy sockets |
| Record the refusal like any result | a 400 would use up a client's key, and the corrected call would get `key_reused` |
| **Record it, but only for a resend that may have been overtaken** | a malformed call on a socket costs a commit, as a failed one does |

The edge marks a resend if it has already sent a later write of that socket. Only such a resend is answered from a recorded refusal, and any other call replaces the record.
For the third way, the edge remembers that some owner took the call for a read, and goes on treating it as one.

## Missed events

They are durable and never change, so the edge reads them straight from the shard, and the owner's work does not
grow with the number of stragglers. Joining late, resuming with `after` and a failover are one case: a seat
whose next number is behind the room's.

## What we got wrong

The end of a subscription was sent at once, while the reply that started it waited in the output gate. If an
object was handed back in that window, the edge heard of the end first, ignored it, and then believed in a
subscription that nobody had. Sockets that only listened would never have heard another event. Three thousand
simulated seeds had not hit that window; reading the code did.

## A socket that was silent for good

On a thousand machines we cut a region off and healed the cut. The network left one edge unable to reach that region, though it reached all
the others. The rooms' objects went home. Other edges called them there, so they kept their leases. That edge's sockets stayed open and never
got another event: "40 events after 427 never came". We had written that such an edge *waits*. A call that waits fails after ten seconds, and
its client can go elsewhere. A socket that waits looks like a quiet room.

| | Price |
|---|---|
| Close after so long without an owner | a long failover or a shard's outage would send every client to other edges, which can do no better |
| Take the lease from the owner | one edge's bad network would move objects that hundreds reach, back and forth |
| Pass events on through a standby host | a second way for events, for a rare case |
| **Close only on evidence that the owner lives** | none arises if the edge reaches no host that reaches the shard |

The evidence was already there. An edge that has not heard from an owner for 4 s asks a standby, which claims, loses and redirects it to that
owner. This needs no link from the edge to the shard's leader. One redirect proves little, since each new leader lets a dead host's tenancy run
afresh. So `Stranding` adds up the time between redirects that name the same tenancy, counts no gap as more than 2 s, and at 15 s the room's
sockets are closed with 1013. A shard whose leader changed or stalled every two seconds for that long, and yet took claims, could fool it. The
clients would then resume for nothing, and lose nothing.

**There was a second way to go silent.** If nobody else calls the object, it does move to the standby, and the room subscribes there. No evidence
arises, and rightly. But the events that it had missed were read only from the shard's leader, which is in the region that it cannot reach, and later events
wait behind those. Now any replica that has them hands them out, and the edge asks a follower when the leader is silent.

`StrandedTest` has both, and the waits that must close nothing: a failover of a minute, a shard's outage, and the edge's own region cut off.
The first way showed on real machines, and the second came from reading. We have checked the cures only in the simulation.
