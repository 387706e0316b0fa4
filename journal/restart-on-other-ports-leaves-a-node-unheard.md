# After a restart on other ports, one node and its peers did not hear each other

A run of `.ci/run` at 3cbbdd30 found it. It has been seen once.

## How it showed

`DevTest.devIsStoppedAndStartedOnOtherPorts…` stops a cluster a few seconds after its founding, while one node is frozen, and starts it again on other ports.
For 90 s all groups of one node waited to hear from both peers, and those of the peers waited for that node. It had led the coordinators before the stop. Nothing was served, and no log had a warning.

## What is open

The cause is not known, and no fix has been tried. The nodes' folders were not kept. Every node had reached its seeds, and the package `net` had not changed since 65f5cc67.
One guess is that a newer map, with the old addresses, replaced an address that a peer's hello had just given (`Membership.locateNodesOf`).

## Tests

That test shows it only now and then, and has been left as it is.
