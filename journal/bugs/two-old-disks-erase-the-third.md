# Two old disks from a time of two voters overwrote the third replica

The authors found it with a model, and admitted it in the guarantees.

## How it showed

c was away for 45 s, so a and b were the only voters, and their disks were copied. c returned, and 100 writes were acknowledged. All three stopped, and a and b were restored from the copies.
They waited about a second for c, elected a leader, and later overwrote c's good log. `checks/defects/two-old-disks-erase-the-third.js` read 1 where 101 had been acknowledged.

## Cause

The [restart gate](../old-and-empty-disks.md) took the word of any peer, even of one that had just restarted itself. Its argument needs somebody in every quorum who remembers, and it assumed that only one disk forgets at a time.
The same flaw lies behind [two missing volumes](two-missing-volumes-roll-a-shard-back.md) and [two retired replicas](two-retired-replicas-fork-a-shard.md), so one rule fixes all three.

## Fix

An answer now says whether its sender is a *witness*: through its own gate, and at its floor. If every quorum of the voters has a witness among the peers that answered, the gate opens as before.
Otherwise a whole quorum may have forgotten, together with every change of voters since. The gate then

1. hears from every replica that the cluster map lets vote, including one that two voters go on without and one that is leaving;
2. stays shut if a quorum [started empty](two-missing-volumes-roll-a-shard-back.md), or if any answer knows of a committed index that no voter's log reaches;
3. has the coordinators [confirm that map](two-retired-replicas-fork-a-shard.md).

It then skips a thousand terms, since a learner may still have entries of a term that all the voters have forgotten. A later round may lower the floor only on the same terms. `/readyz` and `status` name what is missing, and `./tenure vouch` waives all three.

## Cost

Availability. Two survivors that both restart while the third replica is away now wait for it, or for `vouch`. So does one that restarts while the other is still refilling. One survivor still restarts beside a running partner, with any disk and no coordinator.
Answers have three new fields. A peer of the earlier version counts as a witness if it is fit to lead, so a rolling upgrade works.

## What remains impossible

- **No voter is started with the write.** If a and b are rolled back and c never had it, the three disks are exactly those of a power cut at the earlier time, after which the cluster must start with no operator. The same holds if a's good volume is left unmounted while
  b is rolled back: that looks like one emptied disk beside two sound ones.
- **Only a learner, or a replica that is arriving or leaving beside three voters, has it.** (The third beside two voters [now passes its log on](two-voters-ignore-a-third-that-has-every-write.md).) It stops the voters if it answers and knows the entry to be committed. But a replica that has restarted does not know that of its log's last second, and a tail that no voter has is also what a power cut leaves of a write that was never acknowledged.
  The gate does not wait for learners, since any region's loss would then stop every restart of the directory.
- **The coordinators are rolled back too.** See [two retired replicas](two-retired-replicas-fork-a-shard.md#what-remains-impossible).

## Tests

`testing/models/moves.pml` loses an entry with `DISK_FAULTS=2 TRUST_RESTARTED_PEERS` and with `HEAR_ONLY_VOTERS`, and holds with the rule for three forgetful disks.
In `TwoVotersTest`, `bothDisksAreFromTheTimeOfTwoVoters_…` and `bothSurvivorsRestart_…` fail without the fix. They replace two cases that demanded the unsafe behaviour, and `TwoSurvivorsTest` was changed likewise. The script and its control exit with 0.

The [schedules](../../docs/testing.md#schedules) now let any disk forget while a good copy is left, and have a round of *amnesia*. With `--rounds amnesia,amnesia` on the server of d105f5d5, 11 of the seeds 1 to 16 lost a write:
through two missing volumes, two old disks, or an old and an empty one. We did not see them reach the fork of two retired replicas, and they never replace a running process.
An independent review found the replaced tests as strict as before, and narrowed two excuses of the schedules: two disks that are old, and not empty, no longer excuse a group from making progress, and the operator vouches for a draining node only if it votes in a group that may have been emptied.
