# The host's packages are layers

## The problem

The host had eleven subpackages, and a graph of the compiled classes showed that 85 classes, in the host's own package and ten of those, could all reach each other. Code for calls, outboxes, rooms and alarms went through `activation.tenancy.shared` to whatever it wanted, and `Activation` owned all four. So none could be read without the rest.

## The options

| Option | What became of it |
|---|---|
| Put the 85 classes into one package | Not built. The test would pass, and a reader would gain nothing |
| Free only `state`, `commit` and `usage`, and list the rest as a known ring | Not built. The largest packages would have stayed in it |
| Have `Activation` know its features only as listeners | Not built. It would change the order of calls on a write's path |
| **Each feature states what it needs of its object as an interface** | Kept. The compiler checks nearly all of the change, and each interface has one implementation |

`Request` was the harder knot, since keys, transactions and the queue each kept fields in it. Those of keys and of transactions moved to two superclasses, in the packages that use them. Separate objects would have cost each call two more allocations.

`Tenancy` and `Activation` call each other at every step, and an interface between them would have repeated most of either class. They now share `host.object`, which is therefore the largest package, and whose classes still form a cycle. The change added lines, and made more members public. Its effect on speed was not measured.

The subpackages of `edge`, `raft`, `runtime` and `coordinator` still form cycles with their parents.

## Nodes older than 0af4bc01

We expected to delete the code for mixed clusters with d105f5d5 and be done. But that release sends the same preface as 0af4bc01, so it would still have joined, and been misunderstood. Only its hello differs, which has no time of start. A node now refuses such a peer and logs the upgrade step.

Most of the code that names an old release reads stored data, and stays. Its parts lie in layers that must not know each other, so they are not in one package. The header of `Formats` lists them.
