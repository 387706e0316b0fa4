# A read of an unused name fixes its home

**Found by** the tester of ownership and placement. A read-only method was called with an `Idempotency-Key`, and the `Tenure-Home` of the first write was then ignored.

**Cause.** `Trials.run` treated such a call as a write, so that its result could be stored.

**Open.** Running it as a trial, like any other read, was tried and undone. The tester of the fixes to storage showed what that cost (`keyed-read-of-a-new-name-forgets-its-key`): a repeat got another result, and another call was applied under the key. A fix needs a place for the key that does not settle the home.

Two such places were weighed, and neither was built. The directory could keep the key, but would need its own key clock, marks and backups, and would have to hand its keys to the shard at the first write. That is a second check of keys.
Or the home could count as provisional, and the first write could move the object. That keeps every promise about keys, but the read still stores a home and a lease, and the first write runs in the reader's region.

**Test.** `UnwrittenNameTest`.
