# A flood of slow calls was never shed, and cheap calls of the same method expired behind it

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

2,000 clients flooded 2,000 objects with calls of 30 ms. None got 429, and cheap calls of that method on other objects got 503 for all 30 s (`checks/defects/flood-of-slow-calls-is-never-shed.js`).

## Cause

Turns that run beside the loop waited in one queue for each method, in order of arrival, and no detector watched it.

## Fix

That queue is now a `MethodQueue`. While it is long and does not drain, it refuses the calls that have waited for 4 s. Objects are sorted into lines by what their last turn cost and by how long ago it was, and the lines share the time.
Cost alone would not do, since the objects of a flood may all have been cheap until it began.

A host that is short of cores can send a cheap method aside by mistake, and its calls would then be refused there. So a method returns to the loop once 16 turns that were held up have taken under 5 ms on average (`QuickRun`).
The end of a side turn also goes ahead of the loop's other tasks, where a late loop started only two turns in each pass.

## Cost

The tail of a burst of slow calls gets 429 after 4 s if more keep coming, where it could wait for 9.5 s. A burst that drains is still served.

## Tests

`SideLanesTest` and `HostAdmissionTest`. An independent review gave the queue a single line, and saw the flood's case of `SideLanesTest` fail. The script passes with a longest wait of 0.5 s, and most of its flood gets 429.
