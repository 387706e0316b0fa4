# A restore dropped results that were well within their window

The authors had admitted a part of it, and the review of d105f5d5 that made the list of known bugs found the rest.

## How it showed

`checks/defects/restore-forgets-fresh-results.js` stops a cluster for longer than the key window, restarts it, writes, and restores a backup of it. Seconds later, repeats of those writes got `key_expired`.

## Cause

A key clock never makes up for an outage. Results of opaque keys are filed by that clock, and so are those of UUIDv7s once it lags by more than a window. A new cluster's clock starts from the wall clock, so to it they were all old.
The times of quarantines were read in the same way.

## Fix

`restore` moves those times forward by the lag of their shard's clock, which is the backup's time less that clock's reading (`KeyClockLag`). Both are in the backup, so a key's mark and its result get the same time in any order and in any run, and older backups are mended too.

## Cost

None. If the clock of the machine that took the backup was behind, results expire that much sooner; they are never applied again.

## Tests

`KeyClockLagTest`, which fails when the lag is taken as 0, as it was before. The script and its control exit with 0.
An independent review read the new dates against marks, replaced records and moved objects, and found no fault.
