# `vouch` gave up a former log that a peer could have taken

A review of the gate found it by reading the code, and tests then showed it.

## How it showed

a and b had the last writes, and c was behind. b was lost for good, and a's table files were damaged, so a [set its log aside](damaged-tables-discard-sound-logs.md). That log and c's were a whole copy.
a waited for b, and advised `vouch`. The group then went on from c's log, without the last writes.

With [two voters](../two-voters.md) it was worse. After the `vouch`, a's empty log counted as complete, so a and an emptied b could elect a leader with nothing.

## Cause

A former log was sent only while the gate waited for emptied voters, and not while it waited for a silent one. `vouch` also took effect at once, even in the middle of such a transfer.
And the third member's log counted only if both of two voters had answered.

## Fix

- A replica offers its former log whenever its gate has waited for a second without witnesses. `testing/models/restart.pml` already lets a follower take any higher log at any time.
- While some former log is higher than the voters' logs, `vouch` takes effect only once no log has changed for 40 probes. That holds at every replica, and not only at the sender.
- The third member's log sets the floor unless one of the two voters is a witness (`ProbeRound.hasForgetfulPair`).

## Cost

Availability. Such a `vouch` takes 8 to 10 s longer, and the transfer's time besides. A replica with a former log reads it also if a peer is merely slow to answer and another is behind.

## What is left

A lone survivor whose log is below the third's needed its partner's node to run, if only with an empty disk. That has [since been fixed](third-with-more-entries-waits-after-vouch.md).

If the first guess at where two logs part is wrong, the search goes on by a MiB every 5 s, and changes no log until it succeeds. `vouch` [now waits for that](vouch-cuts-the-search-of-a-former-log-short.md).

## Tests

The two cases `DerivedDataTest.…vouchingLosesNothing` lose the writes without the fix. `RestartGateTest.operatorVouchesWhileALog…` and `oneOfTwoVotersIsVouchedForWithoutItsPartner…` fail without their parts of it.
