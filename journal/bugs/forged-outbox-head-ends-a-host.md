# A forged outbox head could end a host

A fuzz test in the simulation found it.

## How it showed

`ForgedMessagesTest` threw an `ArithmeticException` on a host, with a seed whose course another change had altered.

## Cause

A host's key can write an object's outbox head with a negative count of bytes. The object's next owner divided by the average size plus one, which was then zero.

## Fix

A negative count is read as zero.

## Cost

None.

## Tests

`ForgedMessagesTest` found it, and passed on the same code with this fix. It draws its forgeries at random, so later changes may lead that seed elsewhere.
An independent review added `ForgedOutboxHeadTest`, which stores such a head directly. Its two cases with a negative count of bytes fail without the fix. Extreme values in the head's other counts ended no host.
