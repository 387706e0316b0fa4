# The upgrade kept the exposed secret behind random ids

- **Found by** the journal, which admitted it.
- **How it showed:** Whoever had read the secret from an edge of 0.3.0 could still work out the ids of any key.
- **Cause:** A half-done turn has to draw the same ids again, so the secret was never replaced.
- **Fix:** At format 6 the secret gets a second half (`IdSecret`). A new request draws from that, and says so to its callees, its messages, its effects' hooks and its half-done record. Work without that note keeps the old half. So do alarms, whose keys are random, and the keys of effects. A host whose map lacks the new half puts such work off.
- **Cost:** A request that runs again after the restore of a backup from before format 6 draws other ids, unless it was half done.
- **Sockets' hooks** were mended later. No other owner repeats a turn of `onPresence`, so its owner decides. A raw socket gets a row when it opens, which says that `onSocketClose` draws from the new half. That costs one empty row for each socket of a type with that hook. One that opened before format 6 keeps the old half, since its hook may be half done.
- **Test:** `RenewedIdSecretTest` and `CoordinatorTest`.
