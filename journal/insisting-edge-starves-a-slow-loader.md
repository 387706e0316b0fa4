# An edge that insisted kept a slowly loading object from serving anybody

It was found by a tester who tried to break [the fix for an edge that is cut from a busy owner](edge-cut-from-a-busy-owner.md), which had caused it.

## How it showed

One edge was cut from an object's host, and no relay joined them. The object's first turn on a host took 7 s, in a dozen loads. No write through any edge was acknowledged for 40 s (`checks/defects/insisting-edge-starves-a-slow-loader.js`).

## Cause

A host gave way 3 s after its claim, and a standby handed back after 5 s, whether or not the object had answered anything. An object can be released between any two loads of a call, so each host threw away what it had loaded.

## Fix

Both stays now count from the end of the first turn that had to load. While a call is part of the way through its loads, the object is neither given to a contender nor handed back. It does not count as uncalled then either, since its caller is waiting. Both allowances cover only the first 30 s after the claim.

## Cost

The edge that is cut off waits for the other side's load as well as for its turn. That can be about 30 s with an object that never stops loading. A slowly loading object still moves to and fro during such a cut, and all its callers wait for each load.

## Tests

The three cases of `SlowLoadTest` fail without the fix. The script now exits with 0: callers that reach every node waited at most 7.4 s, and those of the edge that was cut off 17 s.

Another tester showed that a busy object whose calls each load a row counts as warming up for all 30 s (`checks/defects/busy-object-that-loads-ignores-a-cut-edge.js`, which is expected to fail). To count only its first answer is untried.
