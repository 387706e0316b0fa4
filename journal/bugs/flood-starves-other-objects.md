# A flood of calls of a few milliseconds shut the other objects of its host out

The check from outside found it.

## How it showed

1,500 clients flooded 500 objects with calls of 5 ms. A polite client of another object on that host got 429 for all 30 s (`checks/defects/flood-starves-other-objects.js`).
The check from outside broke promise 9 in the same way, over HTTP and over sockets.

## Cause

Turns under the watchdog's 10 ms stayed in the loop's one queue of tasks, so every message and every other turn waited for a round of all flooded objects. No object had enough calls to count as overloaded, so the whole host did.
All its objects then shared one limit at the edge, where light connections had strict priority. A wait for admission counted as busy time, so a victim turned heavy and could never become light again.

## Fix

- A method whose turns take over 250 µs on average, and over a fifth of the loop's time, waits in a queue of its own (`CostlyMethods`, `MethodQueue`), and shares the loop's time with all other work. The loop stays prompt, and the flood is refused in that queue.
- The edge's queue has a line for each kind of caller, and a free place goes to the line that holds the fewest (`AdmissionQueue`). Nothing has strict priority. A wait for admission no longer counts as busy time.
- If a turn is called off because its call has expired, the object's next turn keeps its place. A first version sent it to the back, where the next call expired too, so a busy object on a slow host served nothing.
- A full host used to put off every alarm for as long as it was full. It now takes 32 wake-ups at a time.

[Rule 7](../../docs/flow.md#7-a-flood-waits-behind-itself) describes the whole, and what cannot be told from a flood.

## Cost

Each turn reads the clock a few more times and makes one more small object, and each live object has 12 more bytes. We did not measure that.
The calls of a flooded costly method wait at their host, for 4 s and more, where the edge refused them after 0.4 s. No format or protocol changed.

## Tests

`HostLoopTest`, `CostlyMethodsTest`, `AdmissionControllerTest`, `ClientTest` and `HostAdmissionTest`. The script passes with a longest wait of 0.5 s.
An independent review took the queues, their lines and the share of alarms out, and saw cases of each class but `ClientTest` fail. By reading it found no call reordered and no false `applied: "no"`. It found the two bugs below.

## A slow host told no edge to hold back

With three cold nodes on four slow cores (`checks/outside/run.js --rate 600 --faults socket-flood:700`), the first version did worse than the code before it. Writes waited 33 to 51 s, and some answers broke promise 17.
Such a host serves a few hundred calls a second, and its pressure was kept under the target below 1,000 a second, however late it was. It no longer refused early either, so nothing held the excess back.
A loop that is over 250 ms late now reports pressure whatever it serves, provided that new work is most of it. [Busy objects starved](busy-object-gets-one-turn-in-each-pass.md) there too, and their retries added to the load.
The intake was not the cause. These are single runs on the same four cores of a busy machine:

| Code | Answers a second in the first 50 s |
|---|--:|
| d105f5d5 | 386 |
| 3e49c6eb, just before rule 7 | 338 |
| The first version | 283 |
| The same without the intake | 246 |
| With the pressure alone, or the longer slices alone | 316, 362 |
| With both, twice | 394, 505 |

The last of those runs was judged. Its longest waits were 11.6 s in the warm-up, 13.9 s in the socket flood and 5.1 s in a flood over HTTP, and promise 17 was kept. An earlier run of d105f5d5 had 16.5 and 22.5 s for the first two.
The case of `HostAdmissionTest` about a loop that serves only a few hundred calls fails without the fix.

## A flood of many methods stayed on the loop

Each of six or more flooded methods takes under a fifth of the loop's time, so none was queued apart, and every other call waited for a round of the whole flood.
That fifth is now granted only while all turns of over 250 µs together take under half of the loop's time. `CostlyMethodsTest` shows it with 6 and 20 methods, and fails without the fix.

After these fixes the three flood scripts passed with waits of 0.4 to 0.8 s, and `failover-starves-untouched-objects` with 3.6 s.

## What is open

- Three cold nodes on four slow cores cannot carry that ordinary load, and a few writes still wait 10 to 14 s there. In its first four seconds of load such a cluster answers less than d105f5d5 does, and did so at 3e49c6eb already. That was not traced.
  No deterministic test was found. The wait comes from code that the JVM has not compiled yet and from threads that compete for cores, and the simulation has neither.
  With a cost for each turn it would only show that a load above a host's capacity waits. So CI runs `checks/defects/cold-cluster-keeps-writes-waiting.js` as an expected failure whose verdict cannot fail it. On three cores, writes waited for up to 14.7 s there.
- A call that is like the flood in its method, its cost and its rhythm waits and is refused with it, since the host cannot tell them apart. `CostlyMethodsTest` has a case that is expected to fail. `--max-rate-per-caller` holds a single caller's flood back.
- A flooded call whose turn waits in its method's queue is dropped only when it reaches the front, so some get 504 where 429 would say more. Both may be retried.
