# A restored object sent a null event in place of a reset

Found by the tester of the last fixes, once, in a record of 120,078 events under faults.

## How it showed

During `restore --object`, an open socket got an event whose data was `null`, and no `reset`, while the state went back from 502 entries to 392.

## Cause

A restore used up an event number in two commits. The first stored the event `null`, and the second deleted it. The edge then asked storage for that number, and sent a `reset` if it was gone.
But an edge whose leader is silent asks a follower. One that had applied only the first commit handed out the event.

The owner had told the edge that the event was deleted. The edge [used that](deleted-events-are-handed-out.md) only for sockets that joined later.

We read the other paths and found no fault. No join is answered between the steps of a restore, also after a failover, and the steps publish nothing.

## Fix

The commit that deletes the old state skips the number, so no such event is ever stored.

A host of 0.3.0 still stores it during an upgrade. So the edge also resets a socket in place of giving it events from storage that it knows to be deleted.

## Cost

None. A restore takes one commit fewer.

## Tests

`StaleAnswersTest.onlyAReplicaWithHalfOfARestoreIsInReach_anOpenSocketIsReset`, and `operator/restored-object-sends-a-null-event`. Both fail without the fix.
The tester of the record found the same cause, and showed it with `record/restored-object-sends-a-null-event`.
