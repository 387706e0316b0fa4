# A route that passes only heartbeats counts as cut

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

A region's links dropped every packet of over 1,400 bytes. Its leader committed nothing, and stayed the leader for good (`checks/defects/leader-that-cannot-replicate-stays.js`).

## Cause

Heartbeats have a connection of their own, and are small. The connection for entries stalled, was closed and was dialled again, which always worked, since a hello was small too. So nothing that watches a route ever sent a full packet.

## Fix

Whatever has to prove a route now carries 3,000 bytes of padding (`net/Padding.java`).

- When a connection is overdue or cannot be made, each other connection to that peer that is still heard gets a padded question. TCP lets nothing overtake it, so on such a route the heartbeats stop too, and the followers elect.
- Hellos are padded, so no new connection is made over the route, and the old leader does not get the lead back.
- The probes for a relay are padded, so no relay behind the same fault is chosen.

We did not make a leader step down when its appends go unanswered. Raft cannot tell that from a [full link](../full-links.md), and the host behind the same route would have kept its objects.

## Cost

A new connection costs 3 kB more each way, and so does a probe. While a connection is overdue, its siblings each carry 3 kB a second more.
A cluster in which *every* route drops full packets no longer forms, where it used to work until the first large message. Older builds ignore the padding.

Where jumbo frames are allowed, links no longer use them: see [routes that drop only jumbo frames](route-that-drops-only-jumbo-frames.md).

## Tests

`DetourTest.aLeadersEntriesDoNotPassAndThereIsNoDetour_itsHeartbeatsStopToo` fails without the fix. The script passes, with a longest wait of 7.2 s, and `full-links-depose-leaders.js` still does.

An independent review tried a route that drops large packets in one direction, and the longest possible hello (`PaddingTest`), and found both sound. It found that [a small probe got a large answer](small-probe-gets-a-large-answer.md).
