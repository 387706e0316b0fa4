# A stack overflow in one type broke a shared class for all

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

In `checks/defects/stack-overflow-breaks-other-types-for-good.js`, a method caught a `StackOverflowError` and was the first on its host to use
`Rejected`. From then on every rejection of every type was a 500, and was recorded under its key.

## Cause

Shared classes were initialised by the first turn that used them, on whatever stack it had left. A failed initialiser never runs again.

## Fix

- A host initialises all classes of the API and of its runtime as it starts.
- A turn that meets a class which was broken in this way gets a retryable error. If the class is the jar's, the jars are loaded afresh. If it is the
  JDK's or a library's of the server, the host [stands aside](stuck-reads-end-node-after-node.md) for others until its node is restarted (`CodeRepair`).

## Cost

A host loads about 250 classes sooner. A node with a broken shared class is not ready until an operator restarts it.

## Tests

`AftermathTest.classThatAnOverflowBroke_isLoadedAfresh_andCallsMayBeRetriedMeanwhile`, which fails without the fix,
`brokenClassThatIsNotTheJars_isReported`, and `CodeRepairTest`. The script passes.
An independent review replaced the node's exit, which a caller could have brought about on one node after another.
