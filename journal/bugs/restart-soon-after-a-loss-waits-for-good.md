# A survivor that was restarted soon after a region's loss waited for that region

The authors had admitted it themselves, before the review of d105f5d5 that made the list of known bugs.

## How it showed

A region was lost, and 10 s later a survivor was stopped with SIGTERM and started on its own disk. Two of three regions ran, and served nothing until an operator vouched.

## Cause

Among three voters, a restarted replica must hear from both peers. The group [drops a silent voter](../two-voters.md) only after 45 s, and cannot do so once it has no quorum.

## Fix

A replica whose process is asked to stop says so in its probes, and the process waits until the voters are the members that answer (`OrderlyStop`). While exactly one of the other two is stopping, a leader drops a voter that had been silent for 7 s when the stop began. At first 2 s were enough, which [stopped groups during a short pause](stop-during-a-short-pause-stops-every-shard.md).
That needs no new rule for safety: `testing/models/moves.pml` already lets a leader drop any voter at any time.

## What remains impossible

After a crash or SIGKILL within those 45 s, the survivor still waits. Take two runs in which a leads, and then c is silent and a restarts beside b.
In the first, c was lost, and a has its own disk. In the second, a and c committed a write that b has not received, c was then cut off, and a has a disk from just before that write.
a and b have the same files and get the same messages in both runs. If they go on in the first, they lose an acknowledged write in the second. `testing/models/restart.pml` finds that run with `HEAR_ONE_PEER`, and `OldDiskTest` demands the wait.

A shorter `--shrink-after` narrows the window. It cannot close it, since the crash may come at the same moment as the loss.

## Cost

Availability. A stop takes 2 to 3 s longer while a voter is silent, and waits for the voters until at most 8 s after the signal. If the silent replica returns before the stopped one, the group
[waits for the stopped one](moving-partition-stops-a-shard.md), where it used to go on if the third had only been cut off. A leader now probes a voter after one second of silence.

`Probe` has a new field. An older leader ignores it, and the stop then waits out its limit.

## Tests

`OrderlyStopTest` stops the leader and the follower. `checks/defects/restart-soon-after-a-loss-waits-for-good.js`, which failed before, passes.
An independent review saw its three cases with a silent voter fail when the stop does not wait, and added a stop of all three in turn, which passed.
