# A second process under one id ended both, even with no partition

## How it showed

An independent review found it by reading, as a breach of promise 48. A second process is started under a running node's id. A node that is connected to the running one dismisses the twin.
A node that is not connected takes the twin for a restart, and dismisses the running one. No write is lost, but both end.

## Cause

[The rule](two-processes-one-id.md#the-rule) asked the running process for a sign of life only on a connection that was open already. In a cluster of over 32 nodes unused connections are closed, so many nodes have none.

## Fix

A node that is called by a new process, and knows its id at another address, first dials that address (`IncarnationGuard`, `Transport.dialIfElsewhere`). It turns the newcomer away until that attempt has ended, for at most 2 s.
If a process answers there, it is connected, and the rule dismisses the newcomer as at any other node. This only delays an admission, and changes no rule on which safety rests.

## Cost

A node that restarts at a new address is let in one redial later, or up to 2 s later if its old address neither answers nor refuses. A restart at the same address, or under the same host name, does not wait. No format or protocol changed.

## What is open

Both can still end if the twin reaches one node that is connected to the running process, and another that cannot reach that process directly within 2 s, or that itself dials the twin.
`IncarnationGuardTest.newTwinReachesANodeThatIsCutOff…` shows it, and is expected to fail. To the second node this is just what the replacement of a lost machine looks like.
Two fixes were weighed, and neither was built. To let a process overrule its dismissal does not help while the peer refuses to hear it. To dismiss a process only while its rival answers
gives up rule 4, on which the safety of nodes of d105f5d5 rests, and needs a model first.

## Tests

`SecondAddressTest`, with real sockets. Its case of a running process fails without the fix. The others show that a restart gets in when the old address is dead or frozen.

A second tester restarted nodes at new, swapped and rotated addresses, started twins of four kinds of node, and replaced frozen ones from another address. The right process survived each time. That cluster had six nodes, so no link had been closed as unused.
