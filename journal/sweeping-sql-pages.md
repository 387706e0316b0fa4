# Sweeping SQL pages

A turn [erases what it deletes](bugs/deleted-sql-rows-stay-stored.md), but only within its limits. After a large deletion, a callee's update or a large migration, deleted rows stayed in the stored pages until those were next written, which might be never.

| Option | Verdict |
|---|---|
| Erase everything in the turn | It fails turns that are within their limits, as two earlier bugs showed |
| Delete a range for each freed page, without reading it | A shard takes 1,024 ranges from an object, since each slows its reads. It does nothing for pages that are still in use |
| Go on at the object's next statement | An object that is never used again keeps the data |
| Go on in the host's memory, after the commit | A failover forgets it |
| A message to the object itself | A full outbox would fail the turn, and a restore of the object would part the message from the pages |
| An alarm of Tenure's own | Chosen. It is a row of the same commit, and moves, fails over and is restored with the pages |

A turn stores the pages that it has left as bit sets, each under a new key, so it reads none of the earlier ones. A migration stores them with each batch that it stages, so they are swept even if its host is lost.
A turn of the sweep visits up to 256 pages, or as many as it can in 100 ms. It decides from the stored pages alone what each is now, since any may have been used again meanwhile. So visiting a page twice, or needlessly, is harmless.

Only a row's cell tells where the data ends in its last overflow page, and a turn between two of the sweep's may move that cell. So while a sweep is under way, every written page with such a cell joins it.

The head row has a further byte that says whether a sweep is under way. A head without it is from an earlier release, and its next write has all pages swept.

## Cost

An ordinary turn writes that one byte more. A large migration's pages are written once more, and in return no longer take their space twice. An old database is read once in full.
