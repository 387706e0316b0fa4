# A copy or an import never erased deleted data

- **Found by** a tester, for a copy with FTS5. Reading showed the same for SQL pages, for Yjs text, and for imports.
- **How it showed:** `restore --as` copied a database whose deleted words were due to be erased. The copy kept those words, and those of every row that was deleted later.
- **Cause:** A copy and an export leave out the sweep's alarm. The rows still said that a pass was due, so no later deletion set it again. Moves, whole restores and `--due-alarms=drop` keep that alarm.
- **Fix:** Whenever a host has put a new state in place, it sets the alarm if the rows say that deleted data is left. An export says so in a database's entry, since its file does not. Every deletion from an FTS5 table also sets a missing alarm.
- **Cost:** A sweep changes an imported object's rows, and a repeated import would take that for another state. So the `RestoreHead` names the import, and each sweep moves that note on. After any other commit, even a mere key's result, a repeated import does name such an object as different. It changes nothing.
- **Test:** `UnfinishedErasureTest`, and `checks/defects/third-fixes/restored-copy-never-erases-deleted-words.js`.
