# No leader was elected while one survivor had a slow disk

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

A leader crashed, and the syncs of one survivor took 400 ms. Terms rose every two seconds, and no leader was elected in a minute.

## Cause

A voter writes its vote file twice, with two syncs each time. The candidate gave up after a fixed second, and the answer always came later.

## Fix

The wait for votes doubles with each election that a replica stands in, up to eight election time-outs, and is reset once the group has a leader (`ElectionBackoff`). The request for a vote stays open for as long.

## Cost

A second split vote in a row takes one time-out longer to resolve.

## What is open

Each doubling takes one failed election. So with syncs much slower than 400 ms a leader may not be elected within 10 s. By reading, a vote that takes longer than eight time-outs never counts.
`ElectionBackoffTest` adds up the waits for syncs of 1.5 s, in a test that is expected to fail.

Real nodes do worse than that sum of 14 s. In one run of the script with syncs of 1.5 s, no write was acknowledged in the minute after the crash, not even by a shard whose leader had survived.
So the back-off is not the only cause. The other has not been sought, and no test in CI shows it.

## Tests

`SlowVoteTest`, which failed without the fix. `checks/defects/slow-disk-blocks-elections.js` passed its one run, with a wait of 7.1 s. An independent review read the back-off, and found no fault.
