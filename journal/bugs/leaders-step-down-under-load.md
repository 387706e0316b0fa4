# No leader was seen to step down under load alone

The authors saw it in their measurements on real machines.

## How it showed

On real machines, leaders deposed themselves four times while objects were stored flat out ([a rush](../a-rush.md)). The cause was never shown.

## Cause

It is still not known, since the samples of those minutes were not kept. The logs show that the followers had heard their leader, and that it gave up after one second without answers.
Both things that made such a second likely have since changed: a leader now waits three seconds, and [answers no longer queue behind appends](../full-links.md#leaders-that-stepped-down-with-no-fault).

## Fix

None. We looked for it in the logs of the check from outside, on a machine that was itself overloaded.

| Run | Load | Step-downs | Without a cut, a pause or a crash to explain them |
|---|---|--:|--:|
| `--seed 1` | four floods | 56 | 0 |
| `--faults known` | two fills of 300,000 writes, and two floods | 0 | 0 |
| `checks/defects/full-links-depose-leaders.js` | links full for 70 s | no change of leader | 0 |

That was all on loopback. The run on real machines has not been repeated.

## Cost

None.

## Tests

`ElectionTest` holds the answers back for 1.6 s, and lets queues grow beyond the election's time-out. The leader stays in both.
