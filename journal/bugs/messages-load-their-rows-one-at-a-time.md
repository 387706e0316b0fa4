# Waiting messages loaded their rows one at a time, and starved clients' writes

It was found by the check from outside.

## How it showed

In a rolling restart (`--pin --seed 2 --layout apart --secure --key-window 40`, fault `rolling:210`), the busiest object moved to a host that had just started. Three writes to it waited for 10.3 to 10.7 s. Nothing was lost or doubled.
The object ran about one turn for each pass of the slow loop, and most of those turns were messages.

## Cause

A message needs the receiver's row about its sender, and a new activation has none of those in memory. Each miss stopped the whole object for a round trip to the store.
Those waits counted as the object's pace, so edges held clients back, while messages kept coming.
The simulation confirmed the waits. With 600 senders and loads of 200 ms, a client's write ran out of time.

## Fix

When a message misses its row, the host asks at once for the rows of all messages among the next 128 calls (`MessageRows`).
No turn runs until the last page has come, as with any load, so a late page cannot bring back an old row.
Each message is included only once. If its row is large, has been trimmed since, or finds no room, it loads that row by itself as before.

## Cost

An object may have 128 reads of 2 KiB out at once, and some of their pages overlap. They count toward the host's budget for reading ahead.

## What is open

A cold host that is short of cores is still slow, and a refused write still gains nothing by its wait. The run that showed the bug needs ten cores, and has not been repeated with this fix.
`checks/defects/busy-object-goes-to-a-cold-host.js` hands objects back to such a host, and is expected to fail. With a fiftieth of a core, writes waited for 13.9 s, though the busiest object had not moved yet. With a sixteenth they waited for 6.2 s.

A reviewer who had not written it checked the last change to that script, 799d8e3d. Its verdict is as strict as before: it keeps the limit of 10 s and the busy object's writes, and adds all other writes and ten seconds of watching.
But the same commit cut the host's share from a sixteenth of a core to a fiftieth, so the script now plays another case. In the reviewer's run, other objects waited for 13.6 s, and the busy one never left its warm host.
So the script shows the bug for ordinary objects only. It does not check that the busy object moves, and a pass would say nothing about that one.

## Tests

`ManySendersTest` fails without the fix. With it, the longest write takes 1.9 s of simulated time.

A second tester had 400 objects send to two through moves, pauses and crashes, with long refusals and with as little as 1 MB for objects (`checks/defects/many-senders-and-clears-through-faults.js`). In three runs, all 85,716 accepted messages applied once and in order.

The fault that showed it was played again at 6a8d461e, by itself, and the longest wait was 6.5 s (run 45).
