# Links send no packet that is larger than a hello

Who found it was not recorded.

## How it showed

It was found by reading. Two nodes allow jumbo frames of 9,000 bytes, and the route between them silently drops packets above some size of over 3 kB. Hellos and heartbeats pass, and large messages never do, so [the leader stays and commits nothing](leader-that-cannot-replicate-stays.md).

## Cause

The padding that proves a route has 3,000 bytes, and TCP sent larger packets than that. The padding cannot grow, because older builds refuse a hello of over 4,096 bytes.

## Fix

A node that dials limits TCP's segments to the size of the padding (`TCP_MAXSEG`, in `net/Sockets.java`). The handshake makes that limit hold in both directions. Such a route now carries everything, and needs no detour.

The port on which a node listens for its peers has the same limit. That covers a connection that an older build dials, and the second leg of one that passes a TCP proxy. The review of the known issues found this gap.

## Cost

With jumbo frames or on loopback, large messages between nodes take more packets. That cost was not measured. Nothing changes on a network with the usual 1,500 bytes.

## What is open

Java's own sockets lack the option, so it needs Netty's epoll. A leg has the limit if a node with epoll is at either end of it. So it is missing between two nodes without epoll, between such a node and a proxy, and between two proxies.
`PaddingTest.aNodeWithoutEpollDialsAProxy_…` shows that, and is expected to fail. It is skipped where loopback has no jumbo frames.

## Tests

`PaddingTest.theNetworkAllowsLargerPackets_neitherEndSendsOneThatAHelloWouldNotFill` fails without the fix, and `aProxyDialsANodeAndSetsNoLimit_…` without the limit on the listening port.
With an MTU of 9,000 bytes and a region whose links dropped packets of over 3,100, the load of `checks/defects/leader-that-cannot-replicate-stays.js` saw a longest wait of 0.1 s. That was not run without the fix.
An independent review read the fix against smaller MTUs, TLS and older nodes, and found nothing.

A second tester read the limit on accepted links, and sent large writes over loopback with it, but tried no route that drops packets. Nothing was found.
