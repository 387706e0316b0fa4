# A peer with a valid certificate could exhaust a node's memory

An independent reviewer of [another fix](forged-messages-end-hosts-and-edges.md) found it.

## How it showed

`checks/defects/peer-fills-a-node-through-its-links.js`, with an edge's key and a heap of 1 GiB. Unfinished frames on 32 connections used up the direct memory, and an honest client's writes timed out. Signs of life whose answers were never read used it up too.

Reading found more of the kind. A mailbox counted urgent messages only by their number. A host counted a call only by its arguments. A strike's reason and a tenancy's terms could have any size, and both are stored. A forged `key_clock_millis` could push an edge's own keys past the end of a UUIDv7's time, after which they all looked expired.

## Cause

These were bounded one at a time, or not at all.

## Fix

`PeerQuotas` allows a peer 128 connections and 192 MiB of buffers for unfinished frames, and all peers together half of the heap. A connection closes when 1,024 of its own frames wait to be sent. Urgent messages other than Raft's count toward the mailboxes' budget, and a call counts at its whole size. Strikes, terms and the time that an edge believes are bounded.

Two more were found later. A batch could clear a million ranges of one object, and a store's work grows with the square of that number. An object clears one range for each of its stored maps, so a batch may now have 1,024 for each object, and a write buffer with that many counts as full.
An edge could make up any number of subscriptions, and report any number of sockets on them, with any text for an id. These now count against a quota of a quarter of the host's heap for each edge (`EdgeQuotas`), and only well-formed ids reach an object.

## Still open

A message counts at its encoded size, and one of many tiny fields takes much more once it is decoded. A flood of such batches did not end the node, but an honest write took up to 3.8 s. `MailboxTest.batchesHaveManyTinyFields_…` shows the miscount, and is expected to fail. A bound on the number of fields would have to pass the hundreds of thousands that one honest turn may write. Revoke the certificate of a peer that does this.

## Cost

A connection that passes a bound is closed, and its messages are sent again. An edge beyond its quota gets no further subscription, and loses the one that it reports on. Each urgent message is counted as it arrives. No format or protocol has changed.

## Tests

`PeerQuotasTest`, `ForgedPresenceTest`, and the new cases in `MailboxTest`, `ForgedCallTest` and `ForgedBatchTest`, fail without the fix. `KeyMakerTest` has the forged time. The script exits 1 without the fix, and 0 with it.
An independent review found that [honest code could pass the bound on ranges](clearing-many-maps-costs-a-host-its-tenancy.md).
