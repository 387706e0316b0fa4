# Answers to calls end the caller's node

A tester found it.

## How it showed

2,000 objects each read two documents of 1 MB from another region, by calls. With a heap of 1 GiB their node ran out of memory within 16 s, in two of two runs. When as many clients read the same documents themselves, they get 429 and no node ends. No write was lost.

## Cause

By reading, `Exchange` and `HostLane` take no room for an answer before they send a call. `CallJournal` keeps up to 16 MiB of answers for each waiting turn, and `Activation.account` leaves that out. `HeapMonitor` holds turns up, but the answers keep coming, and only turns could free them.

## Fix

The arguments and answers of unfinished turns count against a quarter of the heap (`CallingTurns`). A new turn first reserves what both of its method's last two turns have needed. A turn that finds no room, then or for an answer, is turned away as overloaded without an outcome, like one that finds no thread. Turns that wait could have held what others need to finish, so none waits.

At first all turns shared that budget alike. A tester showed that callers then held the room that their callees needed, and almost nothing succeeded (`limits/nested-calls-wait-for-the-room-that-their-callers-hold`). So each depth of calls got a level up to which it could fill the budget. One method's crowd then [took the room of the others](crowd-takes-the-room-of-other-methods.md), and shares replaced those levels.

## Cost

A burst of turns with large answers now gets 429 beyond its share of that budget, also where the heap would have held it.

## Tests

`CallingOverloadTest`, and `checks/defects/limits/answers-to-calls-end-the-callers-node.js`.
