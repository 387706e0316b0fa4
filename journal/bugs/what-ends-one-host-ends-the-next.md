# Code that ended one host ended the next

The authors had admitted it in docs/objects.md and docs/messages.md. The review of ac941e04 made it an issue.

## How it showed

A turn, a read or an effect crashed its JVM, filled its heap, or called `exit` or `halt` by reflection. The next host ran it within two seconds, and three nodes had then lost their quorum.

## Cause

Only a host that survived could record harm. The edge and the failover took the same work to the next.

## Fix and cost

The other hosts hold such code back. [The decision](../holding-back.md) has the design, what failed, the cost and what is open.

## Tests

`HoldTest`, and the scripts `hosts/*-ends-every-host` and `typescript/killing-*` in `checks/defects`.
