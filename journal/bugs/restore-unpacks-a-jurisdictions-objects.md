# `restore` and `export` unpacked a jurisdiction's objects on the operator's disk

- **Found by** reading.
- **How it showed:** While such a command ran, the machine's temporary folder had the objects' rows. A command that was killed left them there.
- **Cause:** Rebuilding a moment and sorting a backup need tables, and all of them lay in one folder.
- **Fix:** `Scratch` has a second folder for whatever may hold a jurisdiction's rows. For a restore it is in `/dev/shm`, unless `--unpack-in` names one. For an export it is within the export, which gets those objects anyway.
- **Cost:** A restore of more than fits into `/dev/shm`, or on macOS, needs that option. A command that gets SIGKILL leaves its files in memory until they are deleted or the machine restarts.
- **Test:** `DivergedCopyTest`.

| Option | Verdict |
|---|---|
| Encrypt the files under a key that only the process has | The rows' keys are data too, and a table must sort them. RocksDB's Java binding has no cipher for whole files |
| Refuse without a word that the machine lies inside | Stops every restore of one small object |
| Memory, or a folder that the operator names | Built |
