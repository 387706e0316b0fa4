# A host with another jar refused the repeat of a call that had been applied

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

In `checks/defects/repeat-is-denied-by-another-jar.js` a write is applied, and its object comes to a host whose jar lacks the method. The repeat got `unknown_method` with `applied: "no"`.
The same happened if the jar lacked the type, or if the repeat came with a token that may only read.

## Cause

`Host` refused such a call before anything looked at its key.

## Fix

If a client or an object gave the call a key, the call goes to its object, and is refused only if that key has no result. The refusal does not use up the key.
For a name with no home, the host has the directory confirm that, and refuses without creating anything.

A method may also have become read-only. So the key of an object's read is looked up too, if its turn could have made a call that writes. Such a read still records nothing.

## Cost

A mistaken call with a key now activates its object, and so waits if the shard is down. An object's read of another may wait for one lookup in the shard, if the turn's key is not a fresh UUIDv7 and the callee has had such keys.

## Tests

Three cases of `RetriedKeysTest`, which fail without the fix: a missing method, a missing type and a narrower token. The script and its control exit with 0.
An independent review found that an object's repeat ran as a read if the method had become read-only. `RetriedKeysTest.calleesMethodHasBecomeReadOnly_...` fails without that part of the fix.
