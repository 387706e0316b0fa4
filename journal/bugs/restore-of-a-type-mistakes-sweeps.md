# A type's restore could not tell a sweep from a change

- **Found by** a tester, in two forms.
- **How it showed:** `restore --type` skipped a Yjs room whose text differed, if it had had as many edits in another history, and exited with 0. It also set back an object whose FTS5 index had only been rewritten, so its sockets got a `reset`.
- **Cause:** A sweep changes rows but not their meaning. [The first fix](restore-of-a-type-resets-unchanged-objects.md) inferred that for Yjs alone, from equal event numbers, which a restored cluster uses again.
- **Fix:** That special case is gone. From format 6 on, each commit of a sweep says that it is one. If an object's rows differ and a sweep was pending at the moment, `SweptObjects` reads its commits from the archive. It is left alone only if all are there, and each is a sweep or writes no state. Nor does a sweep now give an object a moment of its own for undoing a restore.
- **Cost:** Three bytes in a sweep's commit, and reading up to two hours of the log for such objects.
- **What is left:** An object that was swept after the moment is still set back, to the same content, if it has any commit more than two hours after that moment, even a mere key's result.
- **Test:** `UnfinishedErasureTest`, `DivergedCopyTest`, `RepeatedCommandsTest`, and the two scripts `restore-of-a-type-*.js` in `checks/defects/third-fixes`.

| Option | Verdict |
|---|---|
| Compare a database by its tables' rows | One more special case, and the command would need SQLite |
| Keep the number of the last real change in each lease | It has no limit of time, but every commit and every replica would pay for it |
| Mark the sweep's commits | Built |
