# Torture fell back to plain names without a word

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

By reading. If an edge did not generate a name, torture used an ordinary one. A build whose `/v1/names` failed would have passed `./tenure torture`, with no generated name ever put through a fault.

## Cause

`Caller.generateName` took every failure for that of an edge that a fault had harmed.

## Fix

Before the first fault, a missing name ends the run. During faults the plain name is still used, so that the load stays the same, and the history notes it. At any time, an answer that is neither a name nor a retryable refusal breaks the contract.

## Cost

None.

## Tests

`GeneratedNamesTest` has an edge that answers with no name, and one that says to retry.

## An independent review

It is stricter. The calls that may end a run are all made after every node has turned ready and before the first fault, and they wait for 90 s. An edge refuses a name only while its map has no shard with hosts. During faults, neither silence nor a retryable refusal counts as a breach. `GeneratedNamesTest` passed on two cores.
