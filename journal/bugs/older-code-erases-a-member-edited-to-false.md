# Older code erased a member that had been edited to `false`

- **Found by** a tester, before any release had it.
- **How it showed:** An export's null `Boolean` was edited to `false`, and imported. After a rollback, older code replaced the value, and the member was null again.
- **Cause:** The export's note said only that the member was unset, and the reader believed it for any empty value.
- **Fix:** The note names the value, as in `"unset null at mayBeMailed"`, and holds only for that one.
- **Cost:** Members that share a name within one value get no note if their defaults differ, so they count as set.
- **Test:** `EditedJavaValueTest`, and `operator-limits/older-code-erases-a-member-that-was-edited-to-false.js`.
