# A schedule demanded progress of a group that rightly waited for an emptied disk

## How it showed

At 8b48a3c4, `./tenure schedules --seeds 910010` failed with `no-progress` in about one replay of three. The seed [does not always replay](schedule-does-not-always-replay.md).

## Cause

The check was wrong, and the Raft core had no part in it. d3 led, and logged entries that only it had, since c2 had lost power and b4 was cut off. c2 restarted and took the end of d3's log as its floor. Then d3's disk was emptied.
c2 cannot tell whether it acknowledged those entries before it restarted, so [its gate waits](group-forgets-writes-that-a-voter-knows-of.md#cost) for d3's disk or for `vouch`. That rule is older than the core, and `hearsay.pml` finds a loss without it.
The check excused such a wait only if two voters of a group had started empty. The group committed within half a second of the operator's word.

## Fix

The check also excuses this one case, by what it sees itself: the emptied voter had a higher log than every other, and a voter that had not caught up when that one's process ended is still running and has still not caught up. The operator then vouches, as for two emptied disks, and the group must recover. The gate is unchanged, and [the guarantees](../../docs/guarantees.md) now name this wait.

## Cost

None in the product.

## Tests

`LastCopyTest.holderRestartsWithoutItsVolume…` demands the wait.

## Narrowed later

That excuse also covered a disk that was only rolled back, and a voter whose floor another log still reached, so a real stall of those shapes passed. It now begins only once the lost voter runs again and calls itself emptied, while the floor of the voter that is behind lies above every running voter's log and within the lost one.
