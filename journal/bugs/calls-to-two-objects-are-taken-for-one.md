# A further attempt took its calls to two objects for one call

## How it showed

Found by a review, and then shown in the simulation. An alarm passed `now()` to the same method of two objects, and failed afterwards. Its next attempt saved a time that the second object had never been given.
And an alarm that tried a fallback when its callee rejected it never took effect, if the callee recovered and the fallback did not.

## Cause

A key belongs to its object, so a turn's first calls of one method have the same key at every callee. `CallHistory` went by the key alone. It took the first attempt's clock readings from only one of the callees, and when it insisted on one call it insisted on all.
Besides, it only ever insisted on the last failure.

## Fix

`CallHistory` goes by callee and key. When the last failure is one of this attempt's own, the turn insists on the failure before it, unless that call or a later one may have changed an object.

## Cost

An attempt that fails may run once more for each failure that it has caught.

## Tests

`SavedWorkTest.alarmPassesTheTimeToOneMethodOfTwoObjects_...` and `calleeAndFallbackBothReject...`, which fail without the fix.
