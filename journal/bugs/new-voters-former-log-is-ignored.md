# A group went on without writes that its newest voter had in the log that it had set aside

A model found it.

## How it showed

In `testing/models/moves.pml`, once that had [the rule for a former log beside an old disk](set-aside-log-is-ignored-beside-an-old-disk.md), and then with real replicas.
A group of two voters gave c its vote back, and took writes. All three restarted: a with an empty disk, b with a disk from before that change, and c with damaged table files.
The group elected b, and the writes were gone without a warning, though c had them in its former log. In the model the same happens to the newcomer of a move, also if the move has been called off.

## Cause

The gate waited only for the former logs of voters, and took the voters from the highest log that was still in use. The entry that made c a voter was only in its former log.

## Fix

The gate waits for the former log of every replica that the map lets vote, including one that is on its way out. It hears from all of those anyway.

## Cost

Availability. If such a log is the highest, and cannot be read or does not reach back far enough, the group waits for `vouch`.

## Tests

`RestartGateTest.aMemberThatThisLogLeavesOut…` fails without the fix, and `aReplicaOnItsWayOut…` covers the move that was called off. The model loses an entry with `ONLY_VOTERS_LEND`.
The run with real replicas lost the writes without the fix, and kept them with it. It had to lose c's first offer of entries, which otherwise won the race with the election, and it is not among the tests.
