# A deploy refused a Yjs room that was only rebuilt

- **Found by** a tester, with `checks/defects/fixes/deploy-refuses-a-yjs-room-that-is-only-rebuilt.js`.
- **How it showed:** A project with a `YjsRoom` was built with the new release, as the upgrade demands. The deploy said that a compiled package had changed.
- **Cause:** The build took `YjsRoom` for a stranger's class that may hide fields, and recorded a digest of Tenure's own package as its shape.
- **Fix:** It records none for that class. The earlier digest stays in the record, so a rollback passes.
- **Test:** `build.test.ts`.
