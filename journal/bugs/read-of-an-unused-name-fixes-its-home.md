# A read of an unused name fixes its home

**Found by** the tester of ownership and placement. A read-only method was called with an `Idempotency-Key`, and the `Tenure-Home` of the first write was then ignored.

**Cause.** `Trials.run` treated such a call as a write, so that its result could be stored.

**Open.** Running it as a trial, like any other read, was tried and undone. The tester of the fixes to storage showed what that cost (`keyed-read-of-a-new-name-forgets-its-key`): a repeat got another result, and another call was applied under the key. A fix needs a place for the key that does not settle the home.

**Test.** `UnwrittenNameTest`.
