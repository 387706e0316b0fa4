# A turn that had only asked for a map's size could not call a method that writes

A tester of objects found it.

## How it showed

`till.call(Till::charge, items.size())` failed with "a turn that has written may not call it", in every attempt. An alarm that did this never took effect.

## Cause

A map starts to keep count when a turn first asks for its size. Storing that count passed for a write of the object's code. The failed turn was rolled back, so the next one had to store it again.

## Fix

The count no longer marks the turn as having written. The rule exists so that no callee stores news of a write that may be rolled back, and the count only follows from what is already there.
It still counts toward the turn's limit on bytes. No other read stores anything.

## Cost

None.

## Tests

`checks/defects/size-of-a-map-forbids-calls.js` showed the bug, and now passes. Its test, `CallAfterReadingTest`, went with [the rule that a turn may not call after a write](rolling-upgrade-pays-twice.md).
A second tester passed `size()` to two callees from an alarm that was retried through the loss of a node, and every count was right. But the stored count still puts a deleted or unwritten object in the listing, which `checks/defects/size-of-a-map-revives-an-object.js` shows.
