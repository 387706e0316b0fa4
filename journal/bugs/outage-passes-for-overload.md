# A host took the length of an outage for the length of its queue

The simulation found it.

## How it showed

Seed 2557 of the simulation, once another change had shifted its timing. A host that had been frozen for 11 s refused calls with 429 as it woke, though it held only 74.

## Cause

A host judges how busy its shard is by how much longer than usual its latest batch took. The batches that were in flight during the freeze took 11 s, which passed for a queue of that length.
The same happens after any failover of a shard, if the host then holds more than 2,500 calls.

## Fix

`ExtraDelay` does not count a round trip that spans a second without any answer. A queue that is being served keeps answering.

## Cost

None known. A shard that answers less than once a second causes no pressure at the edges. The commit window and the calls' deadlines still bound what waits for it.

## Tests

`ExtraDelayTest`. Its case of an outage fails without the fix.
An independent review read the rule for idle spells, a first sample and a lasting queue after an outage, and found no fault.
