# A new leader counted a silent voter's 45 s afresh

The check from outside found it, with `--seed 1`.

## How it showed

A region was lost, and the leads followed the objects 15 s later. A survivor restarted 55 s after the loss, when eight groups still had three voters. They were down for 101 s.

A replica that was away while the lead changed also had to copy its whole table.

## Cause

`LeaderDuties` made a new `SilentVoters` for each term, and only a leader kept log for a silent peer.

## Fix

The count stays with the replica. A leader that misses a voter already probes its followers five times a second. Each probe now says for how long that voter has been silent, and how much all peers have saved. Followers go on counting, and keep log as the leader does.

A follower forgets the count when its leader has gone on for 2 s without naming the voter. Time without any leader does not count. Only availability rests on any of this, so nothing is stored, and a node of 0.4.0 skips the field.

## Cost

Followers' disks keep the same log for a silent peer as the leader's.

## Tests

`TwoVotersTest.theLeadKeepsMovingWhileTheThirdIsSilent_theGroupStillGoesOnWithTwo`, `InheritedSilenceTest`, and `checks/defects/waits/moving-lead-keeps-a-silent-voter.js`. No test shows the log that followers keep.
