# After a restart on other ports, one node and its peers did not hear each other

A run of `.ci/run` at 3cbbdd30 found it. The same steps, with six clusters side by side, showed it in 1 of 18 tries.

## How it showed

`DevTest.devIsStoppedAndStartedOnOtherPorts…` stops a cluster a few seconds after its founding, while one node is frozen, and starts it again on other ports.
For 90 s all groups of one node waited to hear from both peers, and those of the peers waited for that node. Nothing was served, and no log had a warning.

## What caused it

After such a restart every saved map has the old addresses. A node learns a peer's new address only when it admits that peer's hello.
A node that is called from a new address [first dials the old one](twin-reaches-a-node-without-a-link.md), and until that attempt has ended it leaves every hello of the caller undecided.

When two nodes dialled each other as seeds at the same moment, each read the other's call first and began that search. The answer to its own call then came during the search, and was undecided too.
Yet an undecided answer counted as having met the seed. So neither node dialled its seed again, and both dialled the old addresses for ever.

A log of the verdicts in a real cluster showed these four undecided hellos between two nodes. One such pair recovers by a detour through the third node. The cluster stayed down only if it happened to one node with both of its peers.

## The fix

An attempt to connect now fails if the answer is undecided (`Connection.greet`). So `Seeds` dials again, as it does after any other failure, until the seed has been admitted or refused for good.
The rules of `IncarnationGuard` and of the restart gate have not changed.

## What it cost

A seed whose answer is undecided is dialled again after a pause, which starts at 0.1 s and grows to 2 s. No format or message has changed.

## Tests

`MovedSeedsTest` has two moved nodes dial each other at once. Without the fix neither is ever heard. `DevTest` has been left as it is.
A tester found the same cause by reading, and wrote `checks/defects/seeds-that-greet-each-other-at-once.js`, which shows it from outside.
