# A stranger stalled an edge with requests that are dear to parse

It was found by a tester who attacked the nodes as a client.

## How it showed

A stranger without a token sent requests within all limits on 1,000 connections (`checks/defects/stranger-stalls-an-edge-with-costly-requests.js`).
With one header folded over 15,000 lines, an honest write at that edge took 59 s. With SETTINGS frames of 2,700 entries it took over 60 s, and the edge ran out of direct memory. With queries of 13,000 parameters it took up to 11 s.

## Cause

Netty copies a folded header's value for each line, all in one step, and those lines did not count as headers. A connection may decode 64 frames in a turn, however dear they are. A socket's query is parsed several times before its token is checked.
We did not find which buffers filled the direct memory.

## Fix

A request with a folded header or trailer gets a 400, as RFC 9112 allows, and so does a query of over 256 parameters. A SETTINGS frame of over 64 entries closes its connection.

## Cost

A client that folds headers, which HTTP has deprecated, is no longer served.

## Tests

Seven cases of `CostlyRequestsTest` fail without the fix. The script's three ways now exit with 0, and the slowest honest writes took 2.9, 0.6 and 1.9 s.
Under a flood of SETTINGS frames with 64 entries each it took 2.2 s. No run was short of direct memory.
