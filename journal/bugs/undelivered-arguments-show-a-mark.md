# `onUndelivered` saw the mark of an absent member

- **Found by** a tester, by reading. No release has it.
- **How it showed:** A TypeScript message left out an optional `memo` that has a default and takes null. It came back with `"memo?": null` among its arguments.
- **Cause:** Only the receiver's reading removed the mark.
- **Fix:** The hook's reading does so too. Arguments that no longer fit the method still come back as the plain JSON that was stored.
- **Test:** `arguments.test.ts`.
