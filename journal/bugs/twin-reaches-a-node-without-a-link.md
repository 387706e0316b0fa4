# A second process under one id ended both, even with no partition

## How it showed

An independent review found it by reading, as a breach of promise 48. A second process is started under a running node's id. A node that is connected to the running one dismisses the twin.
A node that is not connected takes the twin for a restart, and dismisses the running one. No write is lost, but both end.

## Cause

[The rule](../two-processes-one-id.md#the-rule) asked the running process for a sign of life only on a connection that was open already. In a cluster of over 32 nodes unused connections are closed, so many nodes have none.

## Fix

A node that is called by a new process, and knows its id at another address, first dials that address (`IncarnationGuard`, `Transport.dialIfElsewhere`). It turns the newcomer away until that attempt has ended, for at most 2 s.
If a process answers there, it is connected, and the rule dismisses the newcomer as at any other node. This only delays an admission, and changes no rule on which safety rests.

In a partition that was not enough. One node turned the twin away, and another, which could not reach the running process, let the twin replace it. When the partition ended, each heard of its dismissal.
So a twin that has become [established](replaced-store-wakes-and-forks-a-shard.md) now displaces an earlier process even at a node that had turned it away. That node never replaced the twin, so it only judges it as if it came now.
A process that was heard and then replaced stays dismissed for good, as rule 4 demands.

## Cost

A node that restarts at a new address is let in one redial later, or up to 2 s later if its old address neither answers nor refuses. A restart at the same address, or under the same host name, does not wait. No format or protocol changed.

## What is open

Both can still end if the twin hears of its dismissal after a node that is cut off from the running process has let it in, and before it is established. A store tells it at once that it is, so that takes two messages that cross. After an edge or a host it takes 10 s.
`IncarnationGuardTest.newTwinHearsItsDismissal…` shows it, and is expected to fail. To the second node this is just what the replacement of a lost machine looks like.
Two fixes were weighed, and neither was built. To let a process overrule its dismissal does not help while the peer refuses to hear it. To dismiss a process only while its rival answers
gives up rule 4, on which the safety of nodes of d105f5d5 rests. It would also let a replaced store that wakes in a partition send its successor back through the restart gate.
A third is to let a dismissed twin go on dialling until it could have become established. But a twin that is started by mistake, perhaps on an empty disk, would then displace a sound process in cases where it now just ends.

## Tests

`SecondAddressTest`, with real sockets. Its case of a running process fails without the fix. The others show that a restart gets in when the old address is dead or frozen.
`IncarnationGuardTest.twinIsTurnedAwayButReplaces…` has the partition, and fails without the second fix. `processWasHeardAndThenReplaced_…` guards rule 4.

A second tester restarted nodes at new, swapped and rotated addresses, started twins of four kinds of node, and replaced frozen ones from another address. The right process survived each time. That cluster had six nodes, so no link had been closed as unused.
