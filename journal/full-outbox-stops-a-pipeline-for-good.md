# A straight pipeline filled its outbox for good

## How it showed

400 jobs of 100 KB went through two effects and a message. None ever finished, and the object could never send again (`checks/defects/full-outbox-stops-a-pipeline-for-good.js`).

## Cause

All hooks shared one ceiling. The first stage's hooks filled the outbox up to it, and then no hook could add anything, not even in place of the item that it finished.

## Fix

Each item carries its stage, which is the number of hooks and messages since a client's call or an alarm. The ceiling rises by 4 MiB with each of eight stages, so no stage can take the room that the next one needs.
A hook that adds one item, no larger than the one that it finishes, is always admitted. Items from older versions count as the first stage, whose hooks have more room than the old ceiling.

Work that still grows after eight stages, or by more than 4 MiB in one turn, can still reach its ceiling. Some ceiling is needed, since such work cannot be told from work that multiplies for ever.

## Cost

An outbox can hold 64 MiB, where it held 32. `OutboxItem` and `Envelope` have a new field, which older versions ignore.

## Tests

`PipelineTest`, whose two cases fail on d105f5d5. The script exits with 0.
