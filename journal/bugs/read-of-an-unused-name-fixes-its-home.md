# A read of an unused name fixes its home

**Found by** the tester of ownership and placement. A read-only method was called with an `Idempotency-Key`, and the `Tenure-Home` of the first write was then ignored.

**Cause.** `Trials.run` treated such a call as a write, so that its result could be stored.

**Fix.** It runs as a trial, like any other read of that name.

**Cost.** Its key is not recorded. A repeat runs the read again, and sees any write that has come since.

**Test.** `UnwrittenNameTest`.
