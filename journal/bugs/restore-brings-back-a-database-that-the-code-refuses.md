# `restore --object` brought back what the code could not use

- **Found by** reading, and by a tester.
- **How it showed:** A deploy had forgotten an SQL migration. A restore of an older database exited with 0, and every call then failed. From a jurisdiction's own place, a value of a forgotten shape came back after a mere warning.
- **Cause:** The command compared only shapes, and those are recorded only in the cluster's own place.
- **Fix:** Hosts report their types' migrations, and the command holds each database to them by the rule that a host uses. It does so only for those that [differ from the past's record](restore-refuses-a-migration-with-a-name.md). Without the cluster's own place it refuses the objects of a type that has fields or migrations. `--forget-shapes` skips both.
- **Cost:** One more pass over a database's rows. A script that names only a jurisdiction's place has to add the cluster's.
- **What is left:** During the upgrade from 0.4.0 no host can be asked for its types, and the command says so. A backup by 0.4.0 has no record of migrations.
- **Test:** `ForgottenShapesTest`, `DivergedCopyTest`, and `third-fixes/restore-from-a-jurisdictions-place-passes-a-forgotten-shape.js`.
