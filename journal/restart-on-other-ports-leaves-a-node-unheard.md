# After a restart on other ports, one node and its peers did not hear each other

A run of `.ci/run` at 3cbbdd30 found it. The same steps, with six clusters side by side, showed it in 1 of 18 tries.

## How it showed

`DevTest.devIsStoppedAndStartedOnOtherPorts…` stops a cluster a few seconds after its founding, while one node is frozen, and starts it again on other ports.
For 90 s all groups of one node waited to hear from both peers, and those of the peers waited for that node. It had led the coordinators before the stop. Nothing was served, and no log had a warning.

## What is open

The cause is not known, and no fix has been tried. It was not tried on older code. Every node had reached its seeds, and the package `net` had not changed since 65f5cc67.
In the repeat, all three saved maps had the same length and the old addresses. Both times the unheard node had started first, so it may have dialled its peers' old addresses before their hellos came.

## Tests

That test shows it only now and then, and has been left as it is.
