# A newcomer of d105f5d5 with the highest log stops its group

A tester found it while trying to break [the use of a newcomer's log](vouch-beside-a-spare-store-empties-a-shard.md#the-same-among-three-voters). That fix caused it, and it is open.

## How it showed

The stores of a cluster of d105f5d5 lost power, and a partition's leader was gone for good. Only its learner had its last entries, which were never committed, and the map made that learner a member.
The two other voters came back upgraded, and were vouched for. They waited for those entries, and no new name could be made. No write was lost.

## Cause

If two voters may have forgotten, a newcomer's log sets their floor. A newcomer passes its log on by standing for election, and one of d105f5d5 does not stand while its log gives it no vote.

## Why it is not fixed

The tester proposed to leave such a newcomer out, unless it knows of commits that no voter has. That can lose a write.
Let the leader and one voter commit an entry, and let the newcomer have it too, without having heard of the commit. The leader is lost, and that voter comes back with an old disk. Every answer is then the same as in the tester's run, but the newcomer has the only copy of an acknowledged write.

So no gate can tell the two cases apart. To undo the earlier fix would lose that write beside a newcomer of any version, which is worse than this wait.

## What to do

Upgrade the newcomer, as `status` advises. That loses nothing. Or stop it and run `vouch` again, which gives its entries up.

## Tests

`checks/defects/old-newcomer-with-a-tail-stops-a-partition.js` is expected to fail. It needs `OLD_TREE`, and passes with `--control`, which upgrades the newcomer.
`RestartGateTest.aNewcomerOfAnEarlierVersionHasATail_…` demands the wait, and shows the second way out.
