# A deploy stranded the work of deleted objects

The tester of the operator's tools found it.

## How it showed

Objects started an effect or sent a message, and deleted themselves. A deploy without their type exited with 0. The effect never ran, and a rejected message reached neither its hook nor the dead letters. A type that keeps no state was overlooked too.

## Cause

`ObjectLister.types` found only the types with existing objects or dead letters. An outbox does not make its object exist.

## Fix

From format 4 on it also asks each shard for the types in its `AlarmIndex`, which has a row for every outbox. `WakingTypes` reads that index once for all types, and reads no lease. It stops 40 s ahead, or at the latest outbox that the replica has seen. A row that is only an alarm does no harm, since its object exists.

The index's own bound on outboxes would not do: it is infinite after a restart, so a deploy would read all alarms. An index of outboxes by name would cost two writes for each message, and would have to be filled for old data.

## Cost

A deploy reads the rows of the alarms that are overdue, or due within 40 s. It does not see work that begins after its check. Just after a store's restart it can also miss an outbox whose host's clock was more than 10 s ahead, until the first sweep has found that.

## Test

`TypesWithOutboxesTest`, and `checks/defects/upgrade/deploy-strands-the-work-of-deleted-objects.js`.
