# An orderly stop during another node's short pause stopped every shard

A tester of the core found it. It was caused by [an earlier fix](restart-soon-after-a-loss-waits-for-good.md), and d105f5d5 did not have it.

## How it showed

c was paused for 5 s, and b got SIGTERM at the start of that pause. Afterwards a and c were up and connected, and served nothing for as long as b was away. With SIGKILL they went on.

## Cause

So that b could come back while c was silent, the leader made a and b [the only voters](two-voters.md) before b stopped. Giving c its vote back then needed b.
At the time of the stop nobody can know which of the two will return first.

## Fix

The group now goes on with whichever returns first. The last step of an orderly stop is a *farewell* to the other members (`Farewell`). If the sender was one of two voters,
its partner then stands for election among all three, just as it does after `./tenure vouch`. If the stopped replica returns before the third has voted, the two go on as before. The restart gate is unchanged.

After a crash this would be [unsafe](moving-partition-stops-a-shard.md#what-remains-impossible): b might only be cut off, and could later tell an emptied a that there are still two voters. An orderly stop can rule that out.

| Rule | Without it, in `models/farewell.pml` |
|---|---|
| b answers no probe after its farewell | `ANSWER_AFTER_FAREWELL`: b's process lingers, and lets an emptied a in |
| The farewell lapses when a hears of a later start of b | `OUTLASTS_PARTNERS_START`: the new b does the same |
| a then stops standing among three, before it answers, and drops the votes that it has asked for | `NEVER_WITHDRAW` and `CANDIDATE_STAYS`: a and c commit behind the back of the new b |
| It also lapses when c is not the incarnation that b knew | `OUTLASTS_THIRDS_START`: a process of a that has been replaced wakes, and forks the group with a c that has forgotten the replacement |
| Only a replica that is through its gate and at its floor says farewell | `ANYONE_SAYS_FAREWELL`: b does not know of that replacement either. The model found this rule |

A farewell also lapses if the survivor's map is out of date or names other members, so that no retired replica becomes a voter. The model has no maps.

## What we did not do

- *Shrink before a stop only after a longer silence.* A longer pause would still have stopped the group, and a restart sooner after a loss would have waited for good again.
- *Do not shrink, and let a stand in for c when b returns,* by repeating b's last term and log end. b's gate would then open on one peer's word among three voters. That word is false if b has been let in without a meanwhile,
  which `vouch` allows, or if a has been replaced. We rejected it for that reason, and did not model it.

## Cost

`Probe` has a new field, which an older peer ignores. A stop takes no longer than before. A replica answers no probe in its last 0.3 s.

Once the third has voted, there are three voters again. If it then falls silent once more before the stopped replica is back, that one waits for it.

## What is left

The group still waits for the stopped replica, or for an operator, in these cases.

- **The third replica or the survivor has restarted.** Among three voters it would wait for the stopped one too.
- **The farewell does not arrive,** because the process is killed before it has finished stopping, or is cut off from its partner by then. The partner cannot tell that from [the crash of one of two voters](moving-partition-stops-a-shard.md).
- **The third holds an entry that was never acknowledged, and that the survivor lacks.** It then refuses its vote, [as after `vouch`](../docs/operating.md#two-voters).
  This needs a stopping leader that reached the third but not its partner. It is a known issue, and `FarewellTest.theThirdHasAnEntry…_expectedToFail` shows it.

## Tests

`checks/defects/stop-during-a-short-pause-stops-every-shard.js` failed before, and passes. So does `FarewellTest.theThirdReturnsAfterTheStop_…`, for a leader's stop and a follower's.
The other cases of `FarewellTest` show the rules about probes, later starts and withdrawing.

A second tester ran about 50 random episodes around a farewell, with pauses, cuts, drains and old, empty or damaged disks, and those lost nothing. Two aimed cases broke it:
`checks/defects/two-empty-disks-after-a-farewell-lose-writes.js` lost an acknowledged write, and `checks/defects/last-vote-of-a-stopping-voter-strands-its-restart.js` left groups waiting for a lost region.
