# A moved object still needed its old shard, in three ways

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

`checks/defects/moved-object-needs-its-old-shard.js` moves three counters, and takes their old shard's quorum away. An edge with an old hint never reached the first. The second, which once had a key dated tomorrow,
took no write. A new write to the third waited 9 s behind another client's old retry.

## Cause

An edge with a hint relied on the old shard to forward it, and never asked the directory again. Every key up to the time of the object's newest was looked up in the old shard. And a call that waited for that lookup stayed first in its object's queue until it expired.

## Fix

- A call whose shard is out of reach asks the directory once, and follows a different home. That is safe even if the answer is old, since every former home leads to the object.
- The directory knows a generated name only once it has moved. It is asked about one in the same way, and also whenever the name's first shard has not answered a lookup within a second.
- If the object has a key from the future, the old shard looks for the first such key before it sends the last piece, and says that it has none between now and then. Keys in that gap are not looked up there. The gap never begins before the old shard's horizon, below which that shard answers for still earlier homes.
- A call that has waited two seconds for an earlier home is dropped, as if it had expired, if other calls are waiting too.

## Cost

A call that meets an unreachable shard makes one more lookup in the directory. A move of an object with a future key reads up to 4 MiB more while it is frozen. `EarlierHome` has two new fields, and a host that ignores them only asks more often.

## Tests

Three cases of `HardMovesTest`, one for each way, fail without the fix. Two more are for a generated name, with and without a hint; both fail without the fix too. The script and its control exit with 0.
An independent review attacked the gap and the lookup in the directory. It found that the horizon could move into the gap while that was sought, if the leader's wall clock was a whole key window behind. No home was then asked about a key from a still earlier home, so a retry could apply twice. `KeyGapTest` fails without that fix.
A later review found that one miss, from a replica of the directory that was behind, held for all calls that went on sharing that lookup. The directory is now asked every second while the lookup lasts, and a further case of `HardMovesTest` fails without that.
An independent review read that for a lookup that is answered twice or never ends, and found neither.

## Why the script was replaced

The first script often could not set up, because the directory was placed on both of the nodes that it kills. That happened with d105f5d5 too.
By reading, placement follows its rules, and that script's distances left the outcome to chance. The directory is led from the two most central regions, and from any that tie with the second (`Centre`).
Region c is first, at 50 ms, and a, b, d and e all tie at 80 ms, so a millisecond of measurement decides. A partition that is led from a or b has its second replica in the other, which is nearest.
Distances are kept once the cluster is laid out, so that never changes, however long the script waits.

The replacement differs in two numbers: d is 50 ms from a and from b, and no longer 70 ms. So d is second at 60 ms, and 20 ms ahead of the rest. The calls, the fault, the limits and the verdict are unchanged.
It set up in each of four runs:

| Code | Exit status | What it saw |
|---|---|---|
| d105f5d5 | 1 | All three defects: two writes had no answer in 30 s, and the third waited 9.1 s |
| d105f5d5, with `--control` | 0 | The third write waited 21 ms |
| 7e79467f, twice | 0 | All writes were answered, and the third waited 1.6 and 1.7 s |

Somebody who did not write the replacement has checked it. Only two distances of the set-up differ, and its demands are unchanged.
