# A migration could change within its quotes

- **Found by** a reader of the documents.
- **How it showed:** Changing `'a b'` to `'ab'` in a migration that had run was accepted, so old and new databases differed. So was joining two words.
- **Cause:** The checksum left out all white space.
- **Fix:** From format 4 on, a migration's checksum is that of its tokens. A database keeps the checksums that it has, and either kind is accepted. The two kinds hash different texts, or the new checksum of `'ab'` would pass as the old one of `'a b'`.
- **Cost:** A migration that ran earlier is still checked loosely, since nothing says how its text was spaced. A text of several lines may no longer be indented anew.
- **Tests:** `SqlMigrationTest.whiteSpaceChangesWhatAMigrationMeans_itIsRefused` and `aMigrationRanBeforeFormat4_itKeepsTheChecksumThatOlderHostsKnow`
