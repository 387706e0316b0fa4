# `import` wrote a jurisdiction's values to the temporary folder

- **Found by** a tester.
- **How it showed:** While a large object of a jurisdiction was imported, its values lay as plain text in the temporary folder of the operator's machine.
- **Cause:** [The fix for `restore` and `export`](restore-unpacks-a-jurisdictions-objects.md) had left out `import`.
- **Fix:** If the cluster has a jurisdiction, all of an import's temporary files are confined: in `/dev/shm`, or where `--unpack-in` says. A line may name its object last, so the command cannot go by the name.
- **Cost:** One request for the status. In such a cluster, an object that does not fit into `/dev/shm`, or any large one on macOS, needs that option.
- **Test:** `DivergedCopyTest`, and `operator-limits/import-writes-a-jurisdictions-values-to-the-temporary-folder.js`.
