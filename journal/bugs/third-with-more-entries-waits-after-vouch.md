# A shard still waited after `vouch` if its third replica had more than the survivor

The manual admitted it.

## How it showed

a and b were [the only voters](../two-voters.md), and b was lost for good. The third, c, had a higher log than a: b had been catching it up, or a had lent it a log that it had set aside.
After `vouch` the group had no leader until somebody started an empty node under b's id.

## Cause

Only the survivor could stand without its partner, and c rightly refused its vote to a lower log. c itself could stand only with the votes of both a and b.

## Fix

A replica without a leader now names in its probes the peers that an operator has given up, and the end of its log. If that leaves it as the only one of c's two voters, and its log is lower, c stands as if three voters were dropping b (`TwoVoters.threeBesideSurvivor`).
That is the joint configuration of an ordinary shrink, so every quorum needs both a and c. Afterwards they are the two voters, and gain a third as usual.

The gates are unchanged. c must be at its floor, so it needs a `vouch` of its own if it has restarted, and a votes for no log below its floor.

Letting c stand among three was rejected earlier, since c and a returning b could then commit without a. Making c a partial voter would have needed a leader without a quorum, and a word that outlasts that leader.
A first version sent all the replicas that the gate had excused. Those include the sender itself, so c never stood.

## Cost

Two optional fields in a probe. Earlier releases ignore them, and wait as before. They wait for no format, because the entries are those of any shrink, and a shard that is down could keep the format from rising.

## What is open

If the map has already given c's seat to another store and kept b's, c is not among the three. The group then still needs an empty node under b's id.

## Tests

`TwoVotersTest.theLostVoterHasSentTheThirdMoreThanTheSurvivor_…` and `DerivedDataTest.…andTheOtherNeverReturns_theThirdGoesOnWithIt`. `…besideASpare_vouchingLosesNothing` goes through what is open.
`testing/models/moves.pml` had the rule first, and holds with it. Its elections are single steps. Votes in flight during a shrink are in `joint.pml`, but not for a candidate whose log lacks that shrink.
