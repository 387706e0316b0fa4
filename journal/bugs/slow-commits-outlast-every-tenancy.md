# A shard whose commits took as long as a tenancy served nobody

It was found while the fix for [elections on slow disks](slow-disk-blocks-elections.md) was tried with slower disks.

## How it showed

One node was lost, and the syncs of a survivor took 1.5 s. No write was acknowledged in the next minute, not even by a shard whose leader had survived.

## Cause

A host relies on its tenancy for 1.35 s from when it sent the last renewal, and a renewal is a commit. So each had run out before its answer came, and no turn could start.
Every host took itself for [late](late-host-keeps-leases-it-cannot-use.md), and gave its objects up. The trial leases under which unwritten names are read had the same flaw.

## Fix

A leader measures how long its entries take to commit, leaving single stalls out (`CommitLatency`). It doubles the length of a new tenancy until that is twice as long as a commit, up to [8 s](long-tenancy-outlasts-a-stall.md).
The length is in the log entry that opens the tenancy, as before, so the rules of leases and their models are unchanged.

The leader's answers name that commit time. A host whose tenancy is too short to be of use gives it up, and opens another. It does the same once a long one has not been needed for 15 s (`TenancyFit`).
A host that has waited in vain for a trial lease asks for leases of 3 s for the next ten seconds.

## Cost

Each change of length unloads that tenancy's objects, which start from storage. While a tenancy is long, so is the wait for its host's objects if that host is lost.
`Answer` and `BatchResult` have a new field each. An older host relies on the shorter length that it asked for, and an older leader grants no other, so both versions can run side by side.

## A later change

With commits of 1.8 s, the change of length is a chain of five commits, which took 9.85 s. One slow turn then made a write miss its 10 s, in 2 of 16 seeds.
The leader now counts the second slow entry while it is still pending, and tells each host as soon as it has taken longer than that host's tenancy. That saves the rest of that commit. None of 48 seeds fails.

## What is open

Such a failover still takes over 10 s. It is a chain of an election and about eight commits: the new leader's first entry, two by which it learns that commits are slow, and then the new tenancy, the claim and the write, some of which wait for a sync that is under way.

| Syncs of 1.5 s | The lost node's objects were back after | Those of a surviving leader |
|---|--:|--:|
| On one survivor, in two runs | 19 and 20 s | 11 and 8 s |
| On both, in one run | 26 s | 12 s |

After that no write waited for more than 2.8 s. `SlowCommitsTest` has a case that is expected to fail.
Lengthening a tenancy in place would save about three commits. We did not build it, because a replica of d105f5d5 would not know of the new length, and could end the tenancy while its host relied on it.

Commits of over 2.7 s leave no time to read a name that was never written. By reading, a leader whose own syncs take over 3 s keeps stepping down as stuck.

## Tests

`SlowCommitsTest` has commits from 0.7 to 3.5 s, a lost home, unwritten names, a single stall and the way back. `checks/defects/slow-commits-outlast-every-tenancy.js` passed its one run.
