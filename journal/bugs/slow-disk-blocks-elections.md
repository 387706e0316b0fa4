# No leader was elected while one survivor had a slow disk

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

A leader crashed, and the syncs of one survivor took 400 ms. Terms rose every two seconds, and no leader was elected in a minute.

## Cause

A voter writes its vote file twice, with two syncs each time. The candidate gave up after a fixed second, and the answer always came later.

## Fix

A candidate no longer gives its election up when the time-out has passed. It asks for pre-votes for the next term, and meanwhile a late vote still elects it.
A voter answers in order, so once a quorum has granted those pre-votes, no vote of theirs is still to come. Only then does it stand again (`RaftNode.preVoteGranted`), or after 16 time-outs.
A voter also saves a new term and its vote by one write, with two syncs instead of four (`VoteFile.savingOnce`).

The first fix doubled the wait with each election. That cost a failed election for each doubling, and with syncs of 1.5 s a leader was elected after 26 s. It is now 4.6 s, or 7.6 s if the candidate's disk is that slow too.

## Cost

A candidate that hears from nobody stays one for 16 s instead of one to eight. It still votes, follows a leader and stands again in that time. But a `vouch` for a lone survivor takes effect only afterwards.

## What is open

A vote that takes longer than 16 time-outs never counts. And a leader was not all that was missing: see [the tenancies](slow-commits-outlast-every-tenancy.md).

## Tests

`SlowVoteTest` has votes of 1.6 s, and of 9 s, which is longer than the first fix ever waited. `VoteFileTest` shows the single write.
The second fix removed the test that held an election to 10 s. The schedules' round `slow-elections` does so again, on whole nodes and in simulated time (`SchedulesTest.aGroupWithASlowDisk…`).
In 20 seeds, a leader was elected within 4.8 s while one survivor's syncs took 1.5 s, and the group served within 3.8 s while they took 400 ms. The round fails if a candidate waits for only one time-out.

`checks/defects/slow-disk-blocks-elections.js` passed with a wait of 7.1 s after the first fix, and of 5.1 s after the second.
