# A voter that could not save kept its vote

The tester of storage found it twice on real processes, at ac941e04: with a full disk, and with one whose syncs hung.

## How it showed

Over a minute after one node's disk had gone bad, another node restarted. Their groups then waited for the bad node until an operator vouched, although two sound replicas ran.

## Cause

Any answer counted as a sign of life. An idle replica on a full disk, and any follower on a hung one, went on answering heartbeats, so the group never went on with two voters.
At the next election that replica had to save a term, and fell silent just when the restarted one needed to hear from it.

## Fix

Each node writes and syncs a small file every 10 s, and every second after a replica has had trouble (`WriteCheck`). While that fails or hangs, its Raft messages say so, and leaders count it as silent.
A leader on such a disk hands over, once both other voters can elect the heir. The restart gate is unchanged.

The first attempt left leaders out. It mended the hung disk, but half of the new names still waited, since the full node led two idle partitions.

## Cost

One sync of 4 KiB every 10 s on each store and coordinator. A leader of an older release ignores the new field, and behaves as before.
A restart within `--shrink-after` of the disk's failure still waits, as it does after a crash.

## Test

`UnwritableDiskTest`, for a follower and for a leader.
