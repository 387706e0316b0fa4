# A damaged table made a replica discard its sound log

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

## Cost

The examination reads the checkpoint and the log once more.

## Tests

`DerivedDataTest` damages each kind of file on both replicas that hold the last writes. All its cases failed without the fix. `DamageTest` demanded that a replica be set aside for such damage; it now demands that for the damage that cannot be mended. `checks/defects/damaged-tables-discard-sound-logs.js` passes.

An independent review added a checkpoint that came from a peer, and one whose files are gone as after a crash in its repair. Both passed. It found that [`vouch` stopped replicas with damaged logs](vouch-stops-replicas-with-damaged-logs.md).
`DerivedDataTest.sharedFilesAreDamaged…` shows the open case on two replicas, and is expected to fail. The group then waits for an operator, and does not elect the replica that is behind.
