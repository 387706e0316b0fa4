# Sockets that resumed and hung up ended their edge

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

About 150 sockets resumed on rooms with large backlogs, and hung up after `hello`. The node halted with a `ConcurrentModificationException`. Any storm of reconnections could do that.

## Cause

`GroupClient.tick` asked each open question whether it was still wanted, from within `removeIf`. A fetch of events that was no longer wanted gave back its permit. That started the next fetch, which added a question to the map that was being walked.

## Fix

The tick walks a copy, and `ask` says that its callbacks may ask further questions.

We read the other callers of `ask`, and the loops in `Homes`, `Router`, `Hosts`, `SharedReads`, `AdmissionController` and `EventFeed` that run callbacks, and found no other case.
[Shedding connections](shedding-slow-sockets-leaves-some-deaf.md) did re-enter itself.

## Cost

One copy of the open questions in each tick.

## Tests

`GroupClientTest.anAskerGivesUpAndAsksSomethingElse_onlyTheNewQuestionsStayOpen` fails without the fix. `checks/defects/resuming-sockets-that-hang-up-kill-an-edge.js` passes on the fixed code.
