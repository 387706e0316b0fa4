# A leader that is still applying its log makes way for a replica that has finished

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

A node restarted with 900,000 commits to apply, and was let in. Then the leader crashed. The restarted replica was elected, and writes waited 11 to 24 s, although the third replica was up to date (`checks/defects/replaying-replica-is-elected.js`).
Meanwhile `/readyz` could say that the replica was "getting nowhere".

## Cause

Elections go by the log and by rank, and not by what a replica has applied. A leader serves only once it has applied its whole log. It made way only if a single step took 2 s, and JRaft refuses a hand-over until the leader has applied its own first entry.

The status went by JRaft's applied index, which moves only at the end of a batch, and a replay is one batch.

## Fix

A leader that does not serve half a second after its election probes its peers. As soon as one has applied the log up to the leader's own first entry, the leader tells it to stand (`LeaderDuties.makeWayForQuicker`).
That heir can serve at once, so the lead cannot go round among replaying replicas. Without such a peer the leader stays, because nobody applies anything without a leader. Home gets the lead back once it keeps up, as before.

The status now goes by the index of the last entry that the machine has applied.

## Cost

One more election, in the cases that used to wait. No message has changed.

## Tests

`ReplayingLeaderTest.leaderIsLostWhileHomeAppliesItsLog_theThirdServes` fails without the fix. The script passes, with a longest wait of 7.7 s.
An independent review read the hand-over for a joint configuration and a partial voter, and found no fault: the heir stands in an ordinary election, and no read relies on a lease.
