# What the documents admitted about values, SQL, TypeScript, Yjs and presence

| Item | Outcome |
|---|---|
| An added Java field is zero, and an added Kotlin property rests on guesses | [Fixed](bugs/added-field-is-read-as-zero.md) |
| A `Long` is read as a `Duration` | [Fixed](bugs/kotlin-long-is-read-as-a-duration.md), except for what 0.3.0 stored, whose bytes are the same for both. That has an expected failure |
| A TypeScript handler's `json()`, forms and headers | [Fixed](bugs/typescript-handler-changes-numbers-and-text.md) |
| A hidden `require` | [Fixed](bugs/hidden-require-misses-another-package.md) |
| A migration's checksum ignores white space in quotes | [Fixed](bugs/migration-changes-within-its-quotes.md) from format 4 on |
| `ALTER TABLE … RENAME` beside a text in double quotes | [Fixed](bugs/rename-fails-for-another-tables-quotes.md) |
| Older code runs on a newer SQL schema | Cleared. A statement that no longer fits [fails](bugs/statement-that-no-longer-fits-deletes-every-row.md). Only the author knows whether an `UPDATE` fills in a column or changes its meaning, and `migrateBreaking` says so. Refusing every newer schema would make each rollback an outage |
| Deleted SQL rows stay in the pages | [Fixed](bugs/deleted-sql-rows-stay-stored.md) later |
| TypeScript does not check stored values against their types | [Fixed](bugs/typescript-computes-on-an-older-shape.md) |
| TypeScript rounds long fractions, and sends `-0` as 0 | Cleared. JavaScript has no other type for a fraction, and `-0 === 0` |
| A Java callee's `byte[]` and NaN arrive as strings | Cleared. A call by name has no declared type, and gets the JSON that any client gets |
| A turn's end cancels packages' timers | Left as it is, since that is what the manual promises. One with `unref()` is kept, and any other would run inside another object's turn |
| A waiting TypeScript call may run early | Cleared. Nothing of such a run is saved or sent, `fetch` is refused in it, and any turn may run without being saved |
| Some constants come back as copies | Left as it is. A record has `equals`, and a constant that holds a collection cannot be shared, since its copy's collections are mutable |
| A class with Jackson's annotations may change between objects | Cleared. The annotations are the documented way to choose what is sent, so no rule says what should arrive |
| A Kotlin `object`'s properties are not stored | [Fixed](bugs/kotlin-object-loses-its-variables.md) for a `var` |
| Nulls in Kotlin's collections | [Fixed](bugs/kotlin-list-takes-a-null.md) for parameters |
| `Tenure-Body` gives a `String` base64 | [Fixed](bugs/string-parameter-gets-base64.md) earlier |
| `randomId()` in a constructor | [Fixed](bugs/constructor-gives-out-an-id-that-it-forgets.md) |
| A Yjs follower's deletions are ignored | Cleared. The room is right, and a follower may not write. Closing it would [throw out followers that only tidy](bugs/yjs-follower-is-thrown-out-for-tidying.md), and no update can undo a deletion in its copy |
| A join or a leave is lost in a quarantine | [Fixed](bugs/first-presence-comes-late-and-erases-a-write.md) earlier |
| Joins and leaves are lost if `onPresence` throws | [Fixed](bugs/one-throw-loses-a-batch-of-joins.md) for all but the socket for which it throws |
