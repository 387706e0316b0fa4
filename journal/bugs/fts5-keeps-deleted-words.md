# FTS5 kept the words of deleted rows

- **Found by** the test of [erasing SQL rows](deleted-sql-rows-stay-stored.md).
- **How it showed:** The words of a deleted row stayed in the stored pages, beyond `--erase-within`.
- **Cause:** FTS5 deletes by adding tombstones, and drops both copies only in a merge of the whole index.
- **Fix:** The update hook notes a deletion from an index, and the database's head then says when a pass is due. The sweep's alarm merges 128 leaves in each turn. A head without that note is an earlier release's, so such a database gets one pass after its next write.
- **Cost:** A pass writes the indexes anew. It waits a minute for each MB of the database, from 5 s to an hour. Each written row of a database with FTS5 costs a call of the hook. A table with `columnsize = 0` gets a pass after any write.
- **Test:** `DeletedWordsTest`.

| Option | Verdict |
|---|---|
| FTS5's `secure-delete` | It needs SQLite 3.42, and older libraries cannot read an index that has had it |
| `rebuild` | One transaction of any size, and impossible for a table without content |
| `optimize`, or `merge` with a negative count | It passes over a lone segment. In SQLite 3.40 each use also adds two levels, of which a reader takes at most 2,000 |
| Put all segments on one level in the structure record, and then `merge` | Built |
