# The search for a relay could miss the only one

It was found by reading `RelayChoice`, when the limits of [detours](../detours.md) were listed.

## How it showed

In `RelayChoiceTest`, only a dozen nodes of each region were asked in 10 s. A node without a connection was never asked while three of its region had one.

## Cause

Most searches are for dead peers, so they were kept cheap: one node of each region in each attempt, and no dialling where there were connections enough.

## Fix

From its fourth attempt on, which is after 1.5 s, a search also sweeps through all nodes, connected or not. It asks three in the peer's region, three in its own and three elsewhere in each attempt.
The order is the same for every peer, so the searches for a lost region's nodes dial the same few.

## Cost

For as long as a node seeks a dead peer, it sends up to twelve probes in each attempt instead of three, and may dial nine nodes. Attempts thin out to one in 4 s. This was not measured in a large cluster.

## What is open

The sweep gets through 27 nodes of each kind in 10 s, and then through 45 a minute. In a larger region a lone relay is found later than 10 s. Asking hundreds at once would make every crash cost a handshake between all pairs of nodes.
Meanwhile calls are served by [moving their objects](edge-cut-from-a-busy-owner.md). `RelayChoiceTest` has a case that is expected to fail.

## Tests

Two cases of `RelayChoiceTest` that were expected to fail now pass, and ask for more: every node of every region within 10 s.
