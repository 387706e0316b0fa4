# A host could write under a tenancy that another host was about to get

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

`checks/defects/host-key-writes-under-anothers-lease.js` keeps sending batches for the next tenancy's number. They were applied as those of the host that opened it.

## Cause

The leader compared the sender with the tenancy's host only if the tenancy existed. A batch for one whose opening was still in the log passed, and was logged behind it.

## Fix

The leader drops a batch for a tenancy that it has not opened yet. An honest host learns the number only from a leader that has applied the opening, and every later leader has applied it too.

## Cost

None.

## Tests

`ForgedBatchTest.aBatchNamesATenancyThatIsOnItsWayToAnotherHost_itIsNotApplied`, which fails without the fix. The script exits 0.
