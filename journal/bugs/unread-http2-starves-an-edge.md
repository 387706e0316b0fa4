# A stranger's unread HTTP/2 streams starved an edge's honest clients

It was found by a tester of objects, with the further runs of the check from outside.

## How it showed

A stranger opened 200 connections a second, each with 256 streams and no window for their answers (`unread-http2`). On four busy cores, honest writes through that edge waited for 8.9 to 13.4 s.
An honest HTTP/2 connection was reset, and two sockets were closed with 1013. No write was lost.

## Cause

[The budget](stranger-kills-a-node-over-http2.md) bounded the stranger's memory, but not its share.

- Its connections shed each other's old streams to open new ones. So the budget was always full of streams too young to shed, and an honest connection's further streams were refused.
- A refusal ends a connection's turn. The honest one then waited behind all of the stranger's for each further stream, fell ever further behind, and was shed as a dawdler.

## Fix

An HTTP/2 connection counts as not reading while it has an answer that had not left when a read ended. Such a connection gets further streams only from room that is free, and sheds nobody for them.
It also waits in a line of its own in `BacklogQueue`, which gets every other turn.

## Cost

While the budget is full, an honest connection that is in the middle of a large answer gets `REFUSED_STREAM` for further streams, where it could have shed a dawdler.
After each read, a connection looks at its open streams, which are 256 at most.

## What is open

The attack still costs the node much time. In one of six attacks, on four cores that three nodes shared with the load and the attacker, the attacked node lost a shard's leadership and its tenancy.
A socket's calls to one room of that node then got 504, and 29 writes waited for up to 11.9 s. Why the node's other roles stalled is not known, so no deterministic test shows it.
`checks/defects/unread-http2-costs-a-node-its-leases.js` plays that attack in CI as an expected failure. Its one run on three cores did not show the bug.

A stranger that reads its answers shares the first line with honest clients, as before.

## Tests

In `Http2ConnectionTest`, the two cases on connections that leave their answers unread fail without the fix.
`node checks/outside/run.js --further --rate 60 --objects 200 --faults unread-http2:103,unread-http2:104,unread-http2:105,long-urls:103` ran three times on the same four cores:

| Code | Longest wait in each attack, in s | Broken promises |
|---|---|---|
| Without the fix | 15.6, 6.3, 8.9 | 9, 17, 25 |
| With it | 5.1, 5.0, 7.2 | None |
| With it | 5.2, 2.6, 11.9 | 9, as [above](#what-is-open) |

A second tester ran prompt and slow readers beside two attacks (`checks/defects/slow-http2-readers-beside-a-stranger.js`). No answer was wrong, no refused stream had applied, and all was served afterwards, but during the attacks even prompt readers had one stream in six refused.
