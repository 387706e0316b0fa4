# Messages that decode but make no sense ended hosts and edges

A new fuzz test found these, after the review of d105f5d5 that made the list of known bugs had suspected more of their kind; who read the code for the others was not recorded.

## How it showed

`ForgedMessagesTest` is new. In the simulation, an edge and two hosts change fields of what they send, in any way that their certificates allow. It found three exceptions on an honest host's loop or turn thread: a stored table of alarms that does not decode, a stored message whose receiver has no type, and a socket's call of an unknown method for a name with no home.

Reading found others: counts of viewers whose sum is 0, a negative size of sample in a view, a rejection that does not parse or whose data is not JSON, a page or an event of a Yjs document that is malformed, and calls that name a group that is no shard, or a name or key of any length.

## Cause

Hosts and edges took each other's fields on trust, and any exception ends a node.

## Fix

`CallCheck` refuses a call or a claim before the host keeps anything for it, by the same limits as the shard has for a batch. A damaged table of alarms fails that object's wake-up, and stays as it is. The counts are clamped. A malformed rejection becomes one that says so, or loses its data. The shard refuses to store such a message. A malformed Yjs page or event closes the socket.

`MemoryTable` threw on a range whose ends are reversed, and now ignores it as the real table does.

## Cost

A host whose map does not have a new shard yet turns its calls away, and the edge tries again. Before, they waited at the host.

## Tests

`ForgedMessagesTest`, which fails without the fix. It runs 60 seeds, and `-Dforgeries=N` runs more. `ForgedCallTest`, `ForgedBatchTest` and `YjsPayloadsTest`, and `YjsSocketTest.hostForges…`, have the rarer cases. The two clamps in presence have no test of their own, and the random fuzzing does not reach the HTTP layer.

An independent review found that the fuzzing can set every field, since it goes by the descriptors, but tries no large sizes. It found [unbounded sizes](peer-fills-a-node-through-its-links.md) and [a wrong shard](edge-key-names-the-wrong-shard.md).

`ForgedReplyTest` now gives the HTTP layer every refusal with malformed values. Nothing threw, but a `MOVED` that named no shard left the edge a hint by which it could not reach the object. The edge now ignores that. One that names [the wrong shard](host-key-writes-in-the-wrong-shard.md), and a redirect to [a holder that is no node](host-key-keeps-objects-from-an-edge.md), were mended later.

An independent review met a seed in which a message with an empty method reached a turn, which threw outside the object's code. Such a message is now refused with `unknown_method`, as `MessagesTest.forgedMessageNamesNoMethod...` shows.
