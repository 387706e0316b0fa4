# A straight pipeline filled its outbox for good

The authors had admitted a part of it, and the review of d105f5d5 that made the list of known bugs found the rest.

## How it showed

400 jobs of 100 KB went through two effects and a message. None ever finished, and the object could never send again (`checks/defects/full-outbox-stops-a-pipeline-for-good.js`).

## Cause

All hooks shared one ceiling. The first stage's hooks filled the outbox up to it, and then no hook could add anything, not even in place of the item that it finished.

## Fix

Each item carries its stage, which is the number of hooks and messages since a client's call or an alarm. The ceiling rises by 4 MiB with each of eight stages, so no stage can take the room that the next one needs.
A hook that adds one item, no larger than the one that it finishes, is always admitted. Items from older versions count as the first stage, whose hooks have more room than the old ceiling.

Work that still grows after eight stages, or by more than 4 MiB in one turn, can reach its ceiling all the same. No ceiling is high enough, since such work cannot be told from work that multiplies for ever.
So an outbox that no item has entered or left for 10 s takes one turn of a hook or a message as if it were empty. Such work gets on slowly, and never stops. Clients and alarms are still refused.

## Cost

An outbox can hold 64 MiB, where it held 32. Work that multiplies for ever no longer stops there: it grows in storage by one turn every 10 s, until its code is changed. `OutboxItem` and `Envelope` have a new field, which older versions ignore.

## Tests

`PipelineTest`, whose first two cases fail on d105f5d5. `workStillGrowsAfterTheLastStage...` fails without the rule for standstills. The script exits with 0.
An independent review read the rule for standstills against clients, a receiver that is down and the write barrier, and found no fault.
