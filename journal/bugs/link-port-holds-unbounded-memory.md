# One frame, or a stranger's handshakes, could fill a node's heap through its link port

Who found it was not recorded.

## How it showed

By reading. A frame may have 64 MiB, and is decoded before anything asks who may send it. If it consists of empty messages of two bytes each, those become 32 million objects. And nothing bounded the number of connections that were still in their TLS handshakes, each of which holds an engine and its buffers.

## Cause

Frames were bounded in bytes only, and handshakes in time only.

## Fix

`FieldCount` counts the fields of a large frame without decoding it, and the connection is closed if there are more than two million. The largest commit has about one and a half million.

`PendingHandshakes` bounds the connections that have not yet shown a certificate. Beyond the bound it closes the oldest of the address that has the most, so a stranger's flood pushes out the stranger's own.

What a peer with a valid certificate can make a node hold is [another bug](peer-fills-a-node-through-its-links.md).

## Cost

A frame of more than 512 KiB is skimmed once before it is decoded. When more than 1,024 nodes dial one node at the same moment, some may have to dial again.

## Tests

`LinkMemoryTest`. Its test of a frame fails without the fix. Its test of handshakes is of the new class alone.

An independent review flooded a real node with dense and with unfinished frames. The first only slowed it, and the second exhausted its memory, which is now fixed.
