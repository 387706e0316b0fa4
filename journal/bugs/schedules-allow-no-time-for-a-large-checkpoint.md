# The schedules report no progress while a checkpoint crosses a slow link

The schedules found it, with seed 3406 at 5053877c. The error was in the check.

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
[P5](../../docs/guarantees.md#the-promises) says that such a quorum waits until the link has carried what is missing. But `ProgressCheck` allowed 30 s on any slow link, whatever had to cross it.

Both that limit and that exception to P5 were in d105f5d5. The wait involved no election, and neither the restart gate nor the coordinator held up b1 or a4.

The seed passed in two replays, which [took other courses](schedule-does-not-always-replay.md). So the round `large-checkpoint` now tells that story on purpose. In 20 seeds, the checkpoint was installed 1.4 to 6.9 s later than the link alone could have carried it. The link also carries the other groups.

## Fix

The limit is still 30 s, unless a member of the quorum has been fetching a checkpoint during that wait. It is then P5's 10 s plus the time that the link needs for that checkpoint, if that is longer.
Each quorum is judged by itself, so one that needs no checkpoint gets no more time. A download that begins again earns no more either.

## Cost

The check is more lenient for a checkpoint that needs over 20 s on its link, as P5 is.
It still allows nothing extra for log entries, or for other groups' checkpoints on the same link. There it is stricter than P5, so compare those sizes with the link's speed before you blame the server.

## Tests

`SchedulesTest.aQuorumThatNeedsALargeCheckpoint…` fails with the old check. It also fails with the new one if the link takes 30% longer than the check believes.

A reviewer found the check as strict as before while no checkpoint is being fetched. While one is, it allows more than is needed: the whole checkpoint, at the slowest speed that the link has had, until the replica applies an entry. A lasting stall is still caught.
