# A Yjs room was refused once it had been rebuilt

- **Found by** a tester.
- **How it showed:** An unchanged TypeScript project with a `YjsRoom` was built with this release, and its deploy was refused: "its compiled package has changed".
- **Cause:** The build took `YjsRoom` for a class of a foreign package that may hide fields, and recorded a digest of all of Tenure's JavaScript.
- **Fix:** The build leaves it out, as it does `DurableObject`. The old digest stays in the record, where only a rollback meets it, and matches.
- **Tests:** `stored-types.test.ts`, and `checks/defects/fixes/deploy-refuses-a-yjs-room-that-is-only-rebuilt.js`.
