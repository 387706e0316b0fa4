# A new group that restarted before its first entry was copied waited for an operator

## How it showed

In a review of [the rule for missing volumes](two-missing-volumes-roll-a-shard-back.md). A group's first leader wrote its first entry, and all three stores stopped before a peer had it.
They restarted on their own disks, and the group stayed down until somebody ran `./tenure vouch`. A restart of the whole cluster is meant to need no operator.

## Cause

One log had an entry, so the group counted as having held data. The two other logs were empty, so they counted as a quorum that had lost its disks. The models begin after the first entry, and could not show this.

## Fix

A replica that is let in with an empty log, and has nothing to catch up on, notes that in the file `meta/founding` before it votes. It deletes the file once it knows of a committed entry. While the file is there, an empty log does not count as a lost one.
A leader needs a peer's vote, so at most one founder lacks both the file and an entry. A group that the map calls founded still stays shut if every log is empty.

## Cost

One more empty file, which the earlier version ignores, and two more syncs in the life of a founder.

## Tests

`FoundersTest`, in which nobody is elected without the fix, and `RestartGateTest.twoDisksAreFromBeforeTheFirstEntry_…`.
