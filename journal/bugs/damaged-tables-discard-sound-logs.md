# A damaged table made a replica discard its sound log

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

One bit flipped in the tables of two replicas, while the third was behind. Both set their folders aside and elected the third. A hundred acknowledged writes were gone.

## Cause

Any damage set the whole folder aside, although the table is derived from the checkpoint and the log.

## Fix

After any sign of damage, `Salvage` reads the closed replica's files and keeps what it can.

- The table is always built again, from the checkpoint and the log.
- A damaged checkpoint is made again from a sound table. While the log begins at its first entry, the checkpoint is not needed at all. A peer that was fetching it notices the new files, and begins again.
- Damaged files of the log go, if the checkpoint covers them.
- A damaged vote file goes. The replica takes the term of its last entry, and its gate treats it like any old disk.

The folder is still set aside if the log is damaged after the checkpoint. Once the log has been cut, that also happens for damage to a file that the table and the checkpoint share, or to the checkpoint's record of its index and voters. The replica then has no other copy of that data.

Its log is still sound in those last two cases, and a peer that is behind may have all that came before. Together they are a whole copy, which the group now uses.

- The replica notes where its log ended (`FormerLog`). It no longer counts as emptied once some voter's log is as high, so two such replicas beside one that is up to date need no operator.
- While the group waits for an emptied quorum, or [for a silent voter](vouch-gives-up-a-former-log.md), the replica sends a peer the entries that it lacks. The peer takes them like a late append, and acknowledges nothing (`LentEntries`).
- If the two were the only voters, the third then has the log but no vote. It stands as a partial voter, and passes the log back (`ForgetfulPair`). The model found this case.

## What remains impossible

If both holders have cut their logs beyond the third's last entry, the entries in between are only in the files that were damaged. No replica can read those writes any more, so this is outside
[assumption 2](../../docs/guarantees.md#assumptions). Parts of both damaged tables may still be sound, but nothing pieces a table together from two. The group waits for one of the disks, or for `vouch`. A log reaches back by at least one interval between checkpoints, 128 MiB by default.

No rule can mend this in general. Let a write between the third's end and the start of both logs have put a value into the block that is bad in both tables. Two runs that differ only in that value leave the same sound bytes on all three disks, so no recovery is right for both.
If the two tables are bad in different rows, those could be pieced together. Each table was merged at other times and stands at another entry, so that would have to go object by object, with each one's leases, keys and messages. It has not been built.

We weighed two more copies. Checkpoints that share no files with the table would double each shard's disk and the writing of its table, and the same damage to twice as many files would end in the same way.
A log that is never cut while a replica is away fills both disks in a long outage.

## Cost

The examination reads the checkpoint and the log once more. A replica that sends its former log reads all of it first, and answers no peer meanwhile.
`RaftMessage` has a new kind and `Answer` a new field. An older node ignores both, and the group then waits as before.

## Tests

`DerivedDataTest` damages each kind of file on both replicas that hold the last writes. All its cases failed without the fix. `DamageTest` demanded that a replica be set aside for such damage; it now demands that for the damage that cannot be mended. `checks/defects/damaged-tables-discard-sound-logs.js` passes.

An independent review added a checkpoint that came from a peer, and one whose files are gone as after a crash in its repair. Both passed. It found that [`vouch` stopped replicas with damaged logs](vouch-stops-replicas-with-damaged-logs.md).
The cases `DerivedDataTest.sharedFiles…` destroy every table file of the holders. The one in which the logs do not meet demands that the third is not elected.
`testing/models/moves.pml` with `FORMER_LOGS` checks the gate's rule, and `testing/models/restart.pml` that a follower may take any higher log.
A second independent review saw the five cases that need a former log fail with the sending turned off, and added a gap of 2.5 MB with a crash of all three in mid-transfer, which passed. It found that [a former log was ignored beside an old disk](set-aside-log-is-ignored-beside-an-old-disk.md).
