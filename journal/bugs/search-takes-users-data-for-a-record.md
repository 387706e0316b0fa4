# A search behind a bad record took users' data for a record

The authors had admitted it in [the account of the node's log](../node-log.md).

## How it showed

By reading, and then in a test. A user stores bytes that look like a record of the log, as in a copy of another cluster's file. One bit of that entry goes bad, or a crash tears it. A salvage then took those bytes for an entry, and could lend it to a peer.

## Cause

The search tried every offset behind the start of the bad record, and believed the first checksum that matched.

## Fix

`RecordSearch` steps over a bad record. Its length is there twice, in its header and in its data's field, so no single bad bit and no torn tail hides it.

If both are gone, as with a lost sector, the search still looks at every offset. It then takes only runs of records whose indexes and terms fit in with the entry before the gap, the size of the gap, and the runs behind them, beginning with the last.

## Cost

None on the warm path, and the files are as they were.

## What is open

A record's whole start is lost, and its data hold a record with just the index that could follow. No sound record behind it contradicts that, because it is the file's last or the next is lost too.
Such a file is byte for byte one in which that record is true, and lies between two bad spots. It may then be the only copy of an acknowledged write, so no reader can be right about both.
Only a new form of record can end this, with a checksum that depends on a secret of the file. A replica's files would have to change their form, and that has not been built.

## Tests

`RecordSearchTest` flips each bit of a file whose every entry holds forged records, tears it at each byte, and wipes the starts of records. Its last case is expected to fail. `./tenure fuzz record` covers the search too.
