# A flood of calls of a few milliseconds shut the other objects of its host out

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

[Rule 7](../docs/flow.md#7-a-flood-waits-behind-itself) describes the whole, and what cannot be told from a flood.

## Cost

Each turn reads the clock a few more times and makes one more small object, and each live object has 12 more bytes. We did not measure that.
The calls of a flooded costly method wait at their host, for 4 s and more, where the edge refused them after 0.4 s. No format or protocol changed.

## Tests

`HostLoopTest`, `CostlyMethodsTest`, `AdmissionControllerTest`, `ClientTest` and `HostAdmissionTest`. They were not run against the code without the fix.
The script passes with a longest wait of 0.5 s.

## What is open

The check from outside does not keep promise 9 when three cold nodes share four slow cores (`checks/outside/run.js --rate 600 --faults socket-flood:700,flood:701`). The cluster cannot carry the ordinary load there:
writes wait 16 to 19 s in the warm-up, before any flood, and 16.5 s at d105f5d5. The socket flood begins before that backlog is gone.

In that state this code does worse than d105f5d5. Between the tenth and the twentieth second of load it answered about 70 to 200 calls a second against 280, and the longest wait in the socket flood was 33 to 51 s against 22.5 s.
Those are six runs of versions of this fix against one, on a busy machine. A few calls of each run but the first also took over 16 s, which breaks promise 17.
Where the cluster had caught up first, the flood over HTTP cost 4.8 and 5.8 s, and in one run a flood of 10 ms turns cost 1.5 s and one of a single object 2.1 s.

We gave costly methods longer rounds, shared their time by time, let a called-off turn keep its place, and exempted methods with under a fifth of the loop's time. None of that closed the gap, and its cause is not known.
The next thing to try is the `FairIntake`, which adds a pass of the loop to each call. On such a host a pass takes seconds.
