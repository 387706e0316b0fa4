# The schedules' check of catching up went by a link's present speed

A schedule failed for the authors, and the review of d105f5d5 that made the list of known bugs found that the check was at fault.

## How it showed

Seed 135 failed with `no-catch-up` at d105f5d5. A slow link ended at 365.1 s, the check fired at 365.25 s, and the replica had caught up at 365.75 s.

## Cause

`CatchUpCheck` allows a replica the time that its link needs to carry a peer's files. It divided by the speed that the link had at the moment of checking, so the allowance fell from 247 s to 0.8 s when the link became quick again.

## Fix

It divides by the lowest speed that the link has had since the replica last kept up, or since the group last had an excuse. On a link of constant speed it is as strict as before.

## Cost

None.

## Tests

The check is itself a test, and has none of its own. Seeds do not replay once the server's timing has changed, so seed 135 no longer shows this.
An independent review found the new allowance no wider than a slow link needs.
