# Turns that would not stop shut all objects out of their method

The authors had admitted it themselves, before the review of d105f5d5 that made the list of known bugs.

## How it showed

In `checks/defects/stuck-reads-disable-a-method-for-all.js`, 64 turns of one method blocked for ever. From then on that method gave a final 500
for every object of the host, which stayed ready. One stuck turn in each of 64 objects would have done the same.

## Cause

An abandoned turn kept its place among the threads of its method's lane. Once all places were taken, every later turn failed.

## Fix

Abandoned turns no longer count against the lane. Once a loop has lost 256 threads to them, further turns of those methods get a
retryable error, and the host [stands aside](stuck-reads-end-node-after-node.md) for others (`CodeRepair`).

## Cost

Up to 256 stuck threads for each loop, at the lowest priority. A caller who can make turns stick in that many objects can still shut others out of that method, host by host, [for a while](stuck-turns-shut-a-method-until-a-restart.md).

## Tests

`SideLanesTest.laneOfAbandonedTurns_goesOnRunningOthers` and `CodeRepairTest.tooManyStuckTurns_impairTheHostUntilTheyEnd`. The earlier test of that lane demanded
the final failure at 64 turns. It now demands a retryable one at 256, and still that each turn is answered once. The script passes.
An independent review found that the first form of this fix let a reader end every node, and changed that. It found the replaced test as strict as before.
