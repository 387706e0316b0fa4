# A rollback to `--app` stops hosts that have none

- **Found by** a tester.
- **How it shows:** `deploy --rollback` exits with 0, and a host that joined without `--app` serves nothing from then on.
- **Cause:** The command passed over hosts without types.
- **Fix:** It refuses to go from a deployed bundle to the hosts' own jars while a host that answers has none.
- **Cost:** None.
- **Test:** `RepeatedRollbackTest`.
