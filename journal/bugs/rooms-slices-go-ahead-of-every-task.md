# A flooded room held up its edge again

A tester found it, with the script of [an older bug](big-room-starves-its-edge.md).

## How it showed

While 16,000 sockets posted through one edge, its writes to other objects waited for 20 to 37 s. 02eea3b8 had 2 to 6 s.

## Cause

The loops that share threads had changed two things on which the older fix rested.

- A room's next slice was a timer. Netty ran all waiting tasks between two timers, but the new loop runs a due timer before each task. So every tiny task cost a slice, and replies waited for seconds in the lane's mailbox.
- After a long poll, a turn lasts four times as long. The slices filled all of it, so nothing was flushed or read for 1.5 s. The flush then took as long again, since it matched the time of all other work.

## Fix

`Loop.executeAfterOthers` puts a slice behind the waiting tasks, and into the next turn. The flush has the same share as other sliced work: equal up to 20 ms, and a quarter beyond.

The longest wait in the script, on a machine that others used too, was 19.5 s before. With the slices only behind the tasks it was 10.9 and 20 s, and with all of the fix 6.3 and 4.5 s. A wrong guess was the lane's admission, which limited nothing in the worst seconds.

## Cost

A big room's sockets are flushed later on a saturated lane, and then with more events in each write.

## Tests

`ThreadLoopTest.longWorkGoesOnInSlices_allWaitingTasksRunBetweenTwoOfThem` shows the order. Only `checks/defects/big-room-starves-its-edge.js` shows the wait, since the simulated loops have no turns.
