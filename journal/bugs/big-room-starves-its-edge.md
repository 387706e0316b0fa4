# A big room made its edge useless for all other objects

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

`checks/defects/big-room-starves-its-edge.js` has 16,000 sockets of one room post 5,000 times a second through one edge. That edge's writes to other objects waited for 38 s.

## Cause

- A lane took each event to every socket as soon as it read it. A thousand events were ten seconds of work, and other objects' replies waited behind them. A page of missed events was handed out in the same way.
- The lane asked the owner for a lower pace only when an event came, and a pace lapses after 600 ms.
- A loop reads every socket that has something before it does anything else. With the first two causes gone, such a pass still took 3 s, and a write waited 11.7 s.

## Fix

- A room keeps its new events in a queue that counts toward the lane's memory, and hands out up to 64 of them in one pass over its sockets. Rooms take turns in short slices (`FanOutQueue`), and catching up is part of the same passes.
  A call's result and a message to one socket still follow the events that came before them.
- The pace follows the rate at which the room does deliver, and counts the room's own backlog. A timer repeats it.
- If a big room has very many reads while its lane is late, its sockets are left unread, and resumed a batch at a time (`CrowdThrottle`).

## Cost

An event for more than 32 sockets waits for one poll of the loop. During such a flood the room's own events and calls wait for seconds, and no longer everybody's.

## Tests

`BigRoomTest`, whose cases of a burst, a crowd that resumes and a repeated pace fail without the fix. The script exits with 0: the longest wait was 4.2 s in one run, and 4.0 s in another.
An independent review read the passes for lost, repeated and reordered events, and found none. A result or a direct message can overtake events that were dropped for lack of memory, as it can for any socket that is behind.
