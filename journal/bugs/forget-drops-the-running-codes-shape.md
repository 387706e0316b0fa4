# `--forget` by itself drops the running code's shape

- **Found by** a tester.
- **How it shows:** After `deploy --forget FIELD` without a path, the next deploy is not checked, even for values that were written since.
- **Cause:** The registry dropped every shape of that name, and hosts do not record the same code twice.
- **Fix:** The command asks the hosts for their shapes. The registry keeps those of the running code, and adds those of code that a host waits to run. Every deploy also records the running code's shapes first.
- **Cost:** The command needs the hosts and shards to answer, and no longer prepares a later deploy, which takes its own `--forget`.
- **Test:** `RecordedShapesTest`, and the script `forget-lets-a-waiting-host-in`.
