# No leader was elected while one survivor had a slow disk

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

A leader crashed, and the syncs of one survivor took 400 ms. Terms rose every two seconds, and no leader was elected in a minute.

## Cause

A voter writes its vote file twice, with two syncs each time. The candidate gave up after a fixed second, and the answer always came later.

## Fix

The wait for votes doubles with each election that a replica stands in, up to eight election time-outs, and is reset once the group has a leader (`ElectionBackoff`). The request for a vote stays open for as long.

Each doubling takes one failed election. So with syncs much slower than 400 ms a leader is elected, but perhaps not within 10 s.

## Cost

A second split vote in a row takes one time-out longer to resolve.

## Tests

`SlowVoteTest`, which failed without the fix. `checks/defects/slow-disk-blocks-elections.js` passed its one run, with a wait of 7.1 s. An independent review read the back-off, and found no fault.
