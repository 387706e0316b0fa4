# A restored cluster forgot the keys of an erased object

- **Found by** a tester.
- **How it showed:** An object was erased, and then brought into a jurisdiction. In a cluster that was restored from a later backup, the retry of an earlier write applied again, and brought the erased text back.
- **Cause:** An erasure leaves a mark in the place of a UUIDv7 key's result. A declaration hands results on to the new shard and leaves the same mark, so a backup omits all such marks. But the erasure's marks were not handed on.
- **Fix:** From format 6 on they are, and they replace nothing in the new shard.
- **Cost:** A declaration sends one small row for each such key.
- **Test:** `JurisdictionTest.anObjectIsErasedAndThenBroughtIn…`, and `third-fixes/restore-forgets-an-erased-objects-keys.js`.
