# Deleted large values never freed the disk

The tester of storage found it on real processes, at ac941e04.

## How it showed

150 objects each stored a value of 1 MB. Each then stored a small entry whose key sorts after it, and removed the large one. Over 99% of the table was dead, and no replica merged it.

## Cause

`DeadShare` samples blocks, and learns only the key under which a file's index has each. That key is shortened, and lies above the block's last row. The survey judged the last row up to it in the whole table, which was the small live one.

## Fix

`BlockEnds` reads each file that covers the key by itself, and takes the largest row whose key RocksDB could have shortened to it. Turning the shortening off would have mended only new files.

## Cost

A survey opens the files that it samples a second time.

## Test

`ReclaimerTest.smallRowsFollowTheDeletedLargeOnes…`.
