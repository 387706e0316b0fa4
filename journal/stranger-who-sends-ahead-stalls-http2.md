# A stranger who sent requests ahead stalled an honest HTTP/2 connection

A tester found it.

## How it showed

While 100 connections without a token pipelined requests at an edge, an honest HTTP/2 connection with 18 calls a second fell ever further behind, by 13 to 17 s, until the attack ended. Calls over HTTP/1.1 took under 0.7 s meanwhile.

## Cause

A connection whose second request finds its turn used up joins the `BacklogQueue`. There it got one turn in a hundred, which served fewer calls than arrived meanwhile, so it never left.

## Fix

A connection whose backlog has lasted for eight turns goes to a line of its own, and the lines take turns. So a short backlog is worked off at once, however many long ones there are.

## Cost

Long backlogs get a third or a half of the turns while the other lines have somebody waiting.

## What is open

An honest connection that sends a burst too large for eight turns still shares a line with the attacker's. An attacker who sends only short bursts shares the honest line. Neither was tried.

## Tests

`BacklogQueueTest` fails without the fix. `checks/defects/stranger-who-sends-ahead-stalls-http2.js` shows it on real processes.
