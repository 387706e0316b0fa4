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

## Missed events

They are durable and never change, so the edge reads them straight from the shard, and the owner's work does not
grow with the number of stragglers. Joining late, resuming with `after` and a failover are one case: a seat
whose next number is behind the room's.

## What we got wrong

The end of a subscription was sent at once, while the reply that started it waited in the output gate. If an
object was handed back in that window, the edge heard of the end first, ignored it, and then believed in a
subscription that nobody had. Sockets that only listened would never have heard another event. Three thousand
simulated seeds had not hit that window; reading the code did.
