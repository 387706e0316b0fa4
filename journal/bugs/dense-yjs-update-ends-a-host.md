# A reader's Yjs questions ended a host, and quarantined rooms

It was found by a tester who attacked the nodes as a client.

## How it showed

A token that may only read asked 64 rooms at once whether they lack an update of 760 KB, which had 380,000 structs. The host ran out of memory within 40 s (`checks/defects/reader-fills-a-host-with-yjs-questions.js`).
With one room, or with as many JSON values, the room was quarantined "because its code would not stop", and its editor got a 500.

## Cause

To answer [that question](yjs-edit-outlives-its-rooms-deletion.md#fix), the room kept every struct, at a hundred times its encoded size, and parsed every JSON value. An edit kept any number of structs too, and `since` kept a whole state vector.
The built-in type is not woven, so a turn that ran late could not be stopped, and one such turn quarantines its object.

## Fix

`lacks` keeps nothing, parses no JSON, and ends at the first struct that is new. `since` keeps only the clocks of the clients that its page has.
An update that is to be saved may have 100,000 structs in one call, which is more than an edge puts into one. The loops that read and write structs have stop checks.

## Cost

A larger update that is sent over HTTP, or by an edge of d105f5d5, is refused. Over a socket of this version it is divided, as before. `lacks` no longer refuses an update for a flaw that lies beyond its answer.
The package `yjs` may now use `runtime`, for the stop checks.

## What is open

An edit that stays within that limit still costs much, since its turn reads it several times and compacts it. A writer sent edits of 99,000 structs to 64 rooms at once, in a cluster of three nodes with 1 GiB each on three cores.
No node ended, and those rooms were quarantined for their memory. But a write to another object waited 12.9 s (`checks/defects/writer-slows-a-host-with-dense-yjs-edits.js`, which is expected to fail).
A far lower limit would need smaller parts from the edges, and would refuse honest updates from older ones. That was not tried.

A tester showed that `editAll` counts each of its updates alone, so one call can hold 380,000 structs. Other writes then waited 14 s, and no node ended (`writer-fills-a-host-round-the-limit-on-yjs-structs.js`, which still fails).
Counting across the call could refuse an edge's batch of honest updates, so it was left.

## Tests

Five cases of `DenseUpdatesTest` and both of `YjsStopTest` fail without the fix. The script exits with 0, also with one room and with JSON values, and no honest write took over 1 s.
