# A table showed stored rows as empty ones

## How it showed

It was found by reading, at 92828e628, and was in no release. In a table of 200,000 rows that had been merged once, with a cache of 8 MiB, `Table.glimpse` gave an empty value for 4,622 of 5,406 rows.
A lookup in the directory then failed on that row, which ends the store. A look at a name that an edge took for new would have kept "no lease" for an object that has one, and the leader would have logged that for its followers.

## Cause

`keyMayExist` says that it has found a value unless a block of data is missing from the cache. If a block of the index is missing, it leaves that flag set and the value empty. The index of a file in level 0 is pinned, so only a merged table shows it.
The value had been only a hint before. The model test's cache held its whole table.

## Fix

An empty value counts as unknown. And no answer of `keyMayExist` is believed any more, since it also reports any error as a missing row. It only decides whether to make an ordinary read.

## Cost

A row that really is empty is read from the disk. No lease or home is. Every other row is looked up twice, the second time in warm caches.

## Tests

`GlimpseTest`, and `checks/defects/storage/cold-table-shows-rows-as-empty.js`.
