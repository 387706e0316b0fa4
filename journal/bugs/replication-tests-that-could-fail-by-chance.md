# A test of a newcomer depended on how fast checkpoints were made

Who found it was not recorded.

## How it showed

It was found by reading `ReplacedReplicatorTest`. With each checkpoint delayed by 5 s, both of its cases then failed.

## Cause

The test holds a newcomer up by dropping the pieces of its checkpoint. But a leader sends a checkpoint only once it has cut its log, which takes two checkpoints of its own, and the test did not wait for those.

By reading, it also had to find a replicator at one moment. After a pause of a second, JRaft gives a newcomer up, and has none until the leader tries again.

## Fix

The test waits for the two checkpoints, and for a replicator to replace. What it demands is unchanged, and it passes with the delay.

We found no such race in `LongLogTest`. It passed six times on shared cores, four of them with the first appends to its third replica dropped. One further run of that kind, with the limit cut from 90 to 25 s, ran out of time on an overloaded machine, and was not traced.

An independent review then stalled the leader of `LongLogTest` for 3 s, as a slow sync would, and the test failed: the leader made way, and the next proposals were dropped. The test now proposes the missing lines again once home leads a new term, and passes with that stall. It demands the same lines as before.
A second review found it as strict about the long log as before. But a line could have been saved twice if home began a term just as it was proposed, so each proposal now names its term.
Other tests of a `Group` still do not repeat their proposals.

## Cost

None.

## Tests

`ReplacedReplicatorTest`.
An independent review found that only its set-up has changed, and that it is as strict as before.
