# Erasing many deleted words blocked an object

- **Found by** a tester of [the erasing of FTS5's words](fts5-keeps-deleted-words.md).
- **How it showed:** After nearly all of 200,000 rows had been deleted, calls waited 14 s for one turn of the sweep. On busy cores that turn was stopped again and again, which quarantined the object.
- **Cause:** FTS5's `merge` counts the leaves that it writes. A deleted word and its tombstone are read, and nothing is written.
- **Fix:** A turn begins with FTS5's least step, and doubles it only while fewer than 256 pages have been read. If it comes to read 1,024, it is dropped, and the step runs as upkeep, which has an hour and earns no strike.
- **Cost:** Each step ends with a leaf that is not full. A step that runs as upkeep is not marked as a sweep, so a type's restore takes it for a change.
- **What is left:** FTS5 cannot pause before it has written two leaves. So if next to nothing is left of a large index, calls wait while all of it is read. To pause anywhere would take a merge of our own, or made-up entries in the user's index.
- **Test:** `DeletedWordsTest`, and `checks/defects/third-fixes/erasing-of-many-deleted-words-blocks-the-object.js`.
