# The schedules report no progress while a checkpoint crosses a slow link

The schedules found it, with seed 3406 at 5053877c. The error is in the check, and it is still open.

## How it showed

`no-progress`: group 3 had b1 and a4 as a quorum, stayed in term 1, and acknowledged nothing for 30 s.

| Second | What happened |
|--:|---|
| 126.6 | The links between a4, b1 and c1 are limited to 451 KiB/s, and the group is sent two and a half times that |
| 165.9 | The leader b1 is cut off from a4, and goes on committing with c1 |
| 168.6 | a4 begins to fetch a checkpoint of 13,086,479 bytes from b1 |
| 169.6 | The cut ends, and c1 crashes and loses its disk. The only quorum now includes a4 |
| 198.8 | a4 installs the checkpoint |
| 199.75 | The check's 30 s run out, when a4 has applied entry 1170 of 1177 |
| 222.0 | The group has committed entry 1534, and the links are still slow |

## Cause

That checkpoint needs 28.3 s on that link, and it arrived 29.1 s after the cut ended. No write could be saved in two regions before then.
[P5](../docs/guarantees.md#the-promises) says that such a quorum waits until the link has carried what is missing. But `ProgressCheck` allows 30 s on any slow link, whatever has to cross it.

Both that limit and that exception to P5 were in d105f5d5. The wait involved no election, and neither the restart gate nor the coordinator held up b1 or a4.

## What is open

The check is unchanged, so another seed can fail in the same way. Before you dismiss such a failure, divide the size in the trace's `fetching a checkpoint` line by the link's speed.

A longer limit for all would hide real stalls. The check should instead add the time that the link needs for the bytes that the quorum lacks. That change needs a review of its own, to show that it is as strict as P5.

## Cost

None, since nothing was changed.

## Tests

None. The seed takes 85 s, and any change to the server's timing gives it a different run.
