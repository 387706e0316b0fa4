# A route that loses a third of its packets counts as cut

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

Half of the packets to a region were dropped. It kept the lead and its objects, and writes waited up to 16 s, again and again (`checks/defects/lossy-region-keeps-its-objects.js`).

## Cause

TCP doubles its pause with every loss in a row. So connections stalled for seconds, but rarely all at once and for long enough to pass for cut. A write waited for several such stalls, one after another.
When the region did lose the lead or its objects, it got them back after two or three good seconds.

## Fix

Every second, each connection asks the kernel how many packets it has delivered and lost (`net/detour/LossMeter.java`). If 30% of those to a peer were lost over five seconds, the node holds that peer down (`net/LossyRoutes.java`): it closes its direct connections with it, and neither dials nor accepts others.
That is an ordinary cut, so a detour or a failover follows. Once a second the node opens a trial connection, and four in a row that lose nothing end the hold-down.

A lossy route is better than none. So a node holds a peer down only while it reaches a third region, and has no trouble with any store outside the peer's region. It lets go as soon as that changes. If all routes are lossy, none is given up.

## Cost

The clients of a region with such losses are now cut off, where they used to be served with long waits. A group that has only two voters, one of them in that region, is down until the route is sound.
The region returns about five seconds after its losses end.

Each connection makes one more system call a second.

A hello has a new field that marks a trial. An older build takes a trial for a connection for checkpoints that closes at once.

## What is open

In three cases no peer is held down, so a lossy region keeps its objects and writes wait as before.

- The counts need Linux 4.19 and Netty's epoll. Java's own sockets do not give them.
- Behind a TCP proxy the kernel sees only the leg to the proxy. Stalls could be timed instead, but they look the same on a [full link](../full-links.md), which must not be given up.
- With `--no-detours`, a node cannot tell a lossy region from one lossy link. Holding down that one link would leave a partial partition with no way round it, which is worse than the losses.

The two `expectedToFail` tests of `DetourTest` show the last two cases.

Nor is a peer held down if all routes are lossy, or while a store outside its region is down. That rule is meant, but the waits remain. They come from the kernel's TCP timers under random loss, so only a script shows them. `checks/defects/every-route-loses-packets.js` is expected to fail. In its one run, writes waited for all of its 30 s.

## Tests

`DetourTest.aRouteLosesHalfItsPackets_messagesGoRound_untilTrialsLoseNone` and `aLossyRouteIsAllThatIsLeft_itIsUsedAgain` fail without the hold-down. They make up the kernel's counts, since loopback loses nothing. `LossMeterTest` has the thresholds, and `SocketsTest` reads real counts. The script passed four times of four, with longest waits of 4.3, 6.0, 7.2 and 5.8 s.

An independent review read the rules for false alarms (slow readers, paused peers, routes that are all lossy) and for trials from strangers and older builds, and found no fault. It ran no congested link.
