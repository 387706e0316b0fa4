# A stranger who sends requests ahead stalls an honest HTTP/2 connection

A tester found it.

## How it showed

A stranger opened 100 connections a second at an edge, and pipelined requests on each. An honest HTTP/2 connection with 18 calls a second fell ever further behind, by 13 to 18 s, until the attack ended.
Calls over HTTP/1.1 took under 0.7 s meanwhile. Nothing was lost.

## Cause

A connection whose second request finds its turn used up joins the `BacklogQueue`, where each connection has an equal share. That line grew to 2,000 connections, and a round of it took a second.
One turn a round serves fewer calls than arrive meanwhile, so the honest connection never left.

## Fix

Connections of HTTP/1.1 wait in a line of their own. An ordinary client sends one request at a time over that protocol, and so hardly ever queues. HTTP/2 and WebSockets get at least every third turn, however many pipeline.

## What is open

A stranger who floods over HTTP/2, and reads its answers, still shares a line with honest connections.

## What failed

We tried two other fixes first, and the script failed with each as before, so both were undone. The first gave backlogs that had lasted for eight turns a line of their own, and the second did so for backlogs of over 8 KiB.
With the second, a log showed that none of the attacker's connections ever counted as long. An edge reads little at a time and stops reading during a backlog, so they look like honest ones.

A line for each client's address was not tried. It would not help behind a proxy.

## Tests

`checks/defects/stranger-who-sends-ahead-stalls-http2.js` plays the attack. `Http2ConnectionTest` counts the turns that an HTTP/2 connection waits behind fifty that pipeline.
