# A moved object's new keys depend on its former shard

**Found by** the tester of ownership and placement, by reading. After one key that was dated far ahead, a moved object's later keyed calls were also checked in its former shard, and so waited if that was down.

**Cause.** A move notes how far ahead the object has no key. That search stopped at the first hashed result of any object.

**Fix.** It passes over those. It still gives up after 4 MiB of other objects' results.

**Cost.** A move of such an object may read more.

**Test.** `ObjectReaderTest`.
