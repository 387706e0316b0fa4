# A disk's error passed for a missing file

A tester found it by reading `SortedRun.takeIn`.

## How it showed

If one `stat` failed while a table took in a committed sorted run, that file was skipped and the run was deleted. The table then had a commit without its keys' results, so a retry could apply twice.

## Cause

`Files.exists` and `Files.isDirectory` are false after an error too. The same mistake could make a start forget its vote, its mark of being emptied or diverged, its tombstone, or its records in the node's log.
It could also delete a retired replica that had missed a `vouch`, or a log that had been set aside, and write a data folder's identity afresh.

## Fix

`Folders.exists` and `Folders.isFolder` throw unless the system says that there is no such file. Storage and the data folder use them. `Files.notExists` stays where an error leads to the safe side.

## Cost

A start that meets such an error fails. A replica then tries again, and a node ends with the error.

## Tests

`SortedRunTest.theDiskCannotSayWhetherAFileOfARunIsThere_…` makes `stat` fail by a link that points to itself. `ArchitectureTest` keeps the two methods out of `kv` and `raft`. The other places have no test of their own.
