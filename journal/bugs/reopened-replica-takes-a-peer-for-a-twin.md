# A replica that had opened its files again took a restarted peer for a twin

A tester saw it once, in two groups.

## How it showed

One of two voters restarted while the third's disk was full. It then logged "another process has taken part under this node's id", and went through its gate again. There was no such process, and it cost only time.

## Cause

We did not repeat that run, so this is the cause that fits it. A replica on a full disk opens its files again and again. `Incarnations` kept whom it had heeded through all those starts, though a restart forgets that.
If the replica and a restarted peer each passed their gate without hearing the other, the peer looked like a stranger that had run beside its predecessor.

## Fix

Each start of a replica forgets whom it has heeded. The promises that the rule protects ended with the earlier start.

A peer that was cut off can still be unable to tell a restart from a twin. The rule must stay for that case, so the message now says only that the peer cannot rule a twin out.

## Tests

`IncarnationsTest.thisReplicaIsOpenedAgainWhileAPeerRestarts_…`. `testing/models/incarnations.pml` holds with `REOPENING`, in 6.1 million states.
