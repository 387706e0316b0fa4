# A restore forgot the keys of an object that was erased before a declaration

**Found by** a tester, with `operator-limits/restore-forgets-an-erased-objects-keys`. A keyed write was acknowledged, its object was erased, and a jurisdiction was declared over its name. In a cluster that was restored from a later backup, the retry applied again and brought the erased text back.

**Cause.** A shard that hands a key's result on to a jurisdiction keeps a mark in its place. A backup left out every mark under such a prefix, so that none would replace the result. But an erasure's marks are the same, and have no result anywhere.

**Fix.** A backup has all marks, and a restore lets no mark replace a row that is there. So the result counts in either order.

**Cost.** For one key window after a declaration, a backup has a mark for each key that was handed on. A call that was half done at the declaration, and still is at the backup, may get `key_expired` after a restore.

**Test.** `HashedKeysTest.keysAreWithdrawnOutsideAJurisdiction_…`, which was seen to fail.
