# An orderly stop during another node's short pause stopped every shard

A tester of the core found it. It was caused by [an earlier fix](restart-soon-after-a-loss-waits-for-good.md), and d105f5d5 did not have it.

## How it showed

c was paused for 5 s, and b got SIGTERM at the start of that pause. Afterwards a and c were up and connected, and served nothing for as long as b was away. With SIGKILL they went on.

## Cause

So that b could come back while c was silent, the leader made a and b [the only voters](../two-voters.md) after 2 s of silence. Giving c its vote back then needed b.
At the time of the stop nobody can know which of the two will return first.

## Fix

The leader drops the third voter only if that had already been silent for 7 s when the leader learned of the stop. Silence during the stop does not count. A stopping replica waits about three seconds for that change to begin.

## An attempt that lost writes

We first let the group go on with whichever returned first. A stopping voter sent its partner a *farewell*, and the partner then stood for election among all three, as after `./tenure vouch`.
A model with one forgetful disk held. A tester who tried to break the fix then found two faults, and we took it out again.

- **It lost acknowledged writes.** a and c went on, and later both started with empty disks. b's log still named two voters, so the gates saw only one emptied voter, and went on from b's log.
  The gate and the operator's instructions rely on a rule of `TwoVoters`: nothing is committed without a replica whose log ends with two voters. The farewell broke it, and the model had too few disk faults to show that.
- **b's own last vote could elect a among three,** after which b's restart waited for c.

We also weighed letting a repeat b's last term and log end to b's gate, in place of c's answer. [A model has since shown](#why-it-is-not-fixed) that this loses writes too.

## What is open

The threshold only chooses between two waits. Neither loses a write.

- **The third had been silent for 7 s or more, and returns while the stopped replica is away.** The group waits for the stopped one. d105f5d5 went on, if the third had not restarted and had been silent for under 45 s.
- **The third was lost less than 7 s before the stop.** The restarted replica waits for it, as on d105f5d5.

## Why it is not fixed

When b exits, within 10 s of the signal, nobody knows whether b or c will return first. To end both waits, a must be able to go on with either of them.

If a may go on with c, then c is still a voter, or becomes one without b. The second way was the farewell. In the first, b must be let in among three voters without an answer from c. All that can stand in for that answer is what b has left with a, since b's own disk may be old.
Now take two runs. In one, b stops and restarts beside a. In the other, b stops, c returns and a is cut off. b restarts with its own disk and is vouched for, and b and c commit a write. Then b is restored to the disk of its stop, and reaches a but not c.
a and b have the same files and get the same messages in both runs. If they go on in the first, they lose the write in the second.

`testing/models/restart.pml` holds with `LAST_WORD` and with `TRUE_VOUCH`, and finds the second run with both. So the last word would make a `vouch` for a current disk unsafe in later starts too, where P6 gives up only the one start.
This does not prove that no fix exists. The word could lapse after a time that `vouch` waits out, but then writes would be safe only by the clocks. Or `vouch` could be forbidden until the silent peer's process has ended, which nobody can check in a region that is cut off. We took neither.

A stopping replica could also stay until the third has been silent for 7 s in all, counting the stop itself. That would end the second wait, which is the likelier one, but every pause of over 7 s around a stop would then cause the first.
`theThirdHasOnlyPaused_…` demands that such a group goes on, so we did not build it.

One design is left that has been neither modelled nor built. Before b exits, a and b could commit voters whose quorums are a with b, and a with c, but not b with c. That is the joint configuration of all three and of a alone.
b's gate would then need only a, and a could go on with either. But JRaft ends a joint configuration by itself, b and c would be partial voters, and the gate, `vouch`, the coordinator's reports and `remove` all know only of two voters or three.
The two runs above apply to it as well, since b again comes back on a's answer alone. Two voters escape them only by the rule that a voter which was given up never returns with its disk. This design would extend that rule to groups that go on with all three.

## Cost

The second of those waits, which the earlier fix had removed.

## Tests

`checks/defects/stop-during-a-short-pause-stops-every-shard.js` failed before, and passes. `OrderlyStopTest.theThirdHasOnlyPaused_…` has the same case, and two cases there that are expected to fail show what is open.
The tests that rely on a stop to shrink the group now let the third be silent for 10 s first.
`two-empty-disks-after-a-farewell-lose-writes.js` and `last-vote-of-a-stopping-voter-strands-its-restart.js` showed the faults of the attempt.

A reviewer found four tests weaker than before, and they are strict again. `bothSurvivorsAreStopping_neitherWaits` now has a third that either would wait for, and fails without its rule. `allStopOneAfterAnother_…` goes through two voters, and two cases of `DerivedDataTest` assert that they have two. A stop straight after a loss is tried for the leader as well.

A second tester found no trace of the farewell in the code, and restarted each survivor by SIGTERM 10 s after each node's loss, with no wait. That tester also judged the four changed tests right: each still reaches two voters, and the earlier stop that they no longer show is one of the expected failures.
