# A group went on without writes that a replica still had in the log that it had set aside

## How it showed

In a review, and then in a test. Only a and b had the last writes. All three restarted, a with damaged table files and b with an old disk. The group elected b, and the writes were gone without a warning, though a had them in its [former log](damaged-tables-discard-sound-logs.md).

## Cause

The gate looked at former logs only if a quorum had been emptied. Here only a had been, and b looked like a replica that was merely behind.

## Fix

Without witnesses, the gate also waits while any voter's former log is higher than all the voters' logs (`ProbeRound.emptiedQuorum`), and that voter sends its entries meanwhile.
It also sends them if it has been let in already, knows no leader, and hears from a peer that is not let in. Otherwise peers that restart just then would wait for it for good.

The note of where the log ended was written after the folder had been renamed, and after the whole log had been read. A crash in between left the log unused, and the group waiting for `vouch`. The note is now written first, and is renamed with the folder.

If the first guess at where the logs part was wrong, only the first MiB after the peer's committed index was ever offered. Retries now go on from there, one batch at a time.

## Cost

Availability. If the former log can no longer be read, or does not reach back far enough, such a group waits for `vouch` where it used to go on.

## Tests

`DerivedDataTest.sharedFilesOfOneHolder…` lost three writes without the fix. `…andTheProcessEndsAsItSetsTheFolderAside…`, `…andTheLogsPartFarBeyond…` and `…andItsPeersRestartOnceItIsLetIn…` each failed without their part of it.
An independent review added the rule to `testing/models/moves.pml`, which loses an entry with `IGNORE_LONE_FORMER_LOG`. The model then showed that [a new voter's former log was still ignored](new-voters-former-log-is-ignored.md).
