# Torture fell back to plain names without a word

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
