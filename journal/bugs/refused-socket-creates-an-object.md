# A writer's socket that was refused created the object, in the wrong region

A second tester of the edge found it.

## How it showed

Readers waited on an unused name. A writer's socket at the same edge asked for a region that does not exist, and got 400. The first write then asked for region c, but the object already lived in the edge's region.

## Cause

A room noted for good that it needed an owner as soon as a writer began to join. If that writer was refused, or left before its join was sent, the room created the object on behalf of nobody.

## Fix

A join may create the object only if a writer is among those for whom it is sent, or if a member has made a call that may write. The room stays vacant while a writer joins, so its readers are served whatever becomes of that writer.

## Cost

None.

## Tests

`ReadersSocketTest.aWriterIsRefusedForItsRegion…` and `aWriterLeavesBeforeItsJoinIsSent…` fail without the fix. `checks/defects/refused-socket-creates-an-object.js` showed the bug, and now passes.

A second tester raced refused writers with first writes by socket, by HTTP and after an `auth` frame, on 511 names with waiting readers (`checks/defects/writers-and-tokens-in-vacant-rooms.js`). Each object lived where its writer had asked, and the readers got every event and no old answer.
