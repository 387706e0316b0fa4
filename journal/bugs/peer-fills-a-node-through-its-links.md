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

A mailbox counted a message at its encoded size, and one of many tiny fields takes some twenty times that once it is decoded. So a busy loop's mailbox could hold more than the heap.
It now adds 64 bytes for each nested message, element of a list and unknown field, in every kind of message but Raft's (`DecodedSize`).

## Still open

A host's key can still slow a store down. All peers share the thread that decodes frames, and each shard's mailbox and log, and none has a share of its own.
Counting the decoded size bounds the memory, and not the delay: under the script's batches of many fields the slowest honest write took 0.69 s before and 0.64 s after, in one run each. An earlier run had seen 3.8 s.
A lower bound on the number of fields would not do, since one honest turn may write hundreds of thousands, and a host may send such turns without pause. It would take fair shares of all three, which is a new mechanism on the path of every write.
A reserve for each sender in a full mailbox was weighed too. It would save an honest batch from being dropped, but not from waiting behind the flood, and with hundreds of mailboxes it would need a budget of its own.
`MailboxTest.oneHostFloodsAShard_…` shows it for the mailbox, and is expected to fail. Revoke the certificate of a peer that does this.

## Cost

A connection that passes a bound is closed, and its messages are sent again. An edge beyond its quota gets no further subscription, and loses the one that it reports on. Each urgent message is counted as it arrives, and any message of over 256 bytes is walked once more. That cost was not measured. A mailbox whose loop is behind drops batches of many small writes sooner, and they are sent again. No format or protocol has changed.

## Tests

`PeerQuotasTest`, `ForgedPresenceTest`, and the new cases in `MailboxTest`, `ForgedCallTest` and `ForgedBatchTest`, fail without the fix. `KeyMakerTest` has the forged time. The script exits 1 without the fix, and 0 with it.
An independent review found that [honest code could pass the bound on ranges](clearing-many-maps-costs-a-host-its-tenancy.md).

A second tester had 12 objects at once write 60,000 tiny map entries a turn, which the decoded size counts most heavily. Every write applied once and survived a crash, and the slowest took as long as with d105f5d5.
