# Another call ran under the key of a turn that was half done

A tester of objects found it by reading, and the simulation then showed it.

## How it showed

A client's call changed another object and then timed out. A different call under the same key ran, where it should have got `key_reused`. It then used up the key, so the first call could never finish.

## Cause

The record of a turn that has not finished gave way to any call, so that a retry could run.

## Fix

If such a turn may have changed another object, its record gives way only to a client's call with the same fingerprint (`CallRecords.isHeldByAnotherCall`). Any other gets `key_reused`.

## Cost

None.

## Tests

`SavedWorkTest.clientUsesTheKeyOfAnUnfinishedCallForAnother…` demanded `object_failed`, which the second call got by running. It now demands `key_reused`, and that the first call can still finish.

A second tester checked the changed assertion, and found it right and stricter than the old one, since it demands the promised code and that the first call finishes with one charge.
On real nodes, another method and other arguments got `key_reused`, before and after the owner's crash, and the first call then finished. Rehearsals that looped on an invented zero did not keep their alarms from taking effect.
