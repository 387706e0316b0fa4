# An edge that insisted kept a slowly loading object from serving anybody

It was found by a tester who tried to break [the fix for an edge that is cut from a busy owner](edge-cut-from-a-busy-owner.md), which had caused it.

## How it showed

One edge was cut from an object's host, and no relay joined them. The object's first turn on a host took 7 s, in a dozen loads. No write through any edge was acknowledged for 40 s (`checks/defects/insisting-edge-starves-a-slow-loader.js`).

## Cause

A host gave way 3 s after its claim, and a standby handed back after 5 s, whether or not the object had answered anything. An object can be released between any two loads of a call, so each host threw away what it had loaded.

## Fix

Both stays now count from the end of the first turn that had to load. While a call is part of the way through its loads, the object is neither given to a contender nor handed back. It does not count as uncalled then either, since its caller is waiting. Both allowances cover only the first 30 s after the claim.

Another tester showed that a busy object whose calls each load a row was then in the middle of a load at almost any moment, and so stayed for all 30 s. Once one call that had to load has been answered, a further call now counts only from a second after its first load.
To count no further call at all would be simpler, but a slow call that comes behind a quick one could then be cut short on each host in turn.

## Cost

The edge that is cut off waits for the other side's load as well as for its turn. That can be about 30 s with an object whose calls keep loading for several seconds each. A later call may lose up to a second of loading to a move. A slowly loading object still moves to and fro during such a cut, and all its callers wait for each load.

## Tests

The three cases of `SlowLoadTest` fail without the fix. The script now exits with 0: callers that reach every node waited at most 7.4 s, and those of the edge that was cut off 17 s.

`LaterLoadsTest.theLoadIsBrief_…` fails without the rule for brief loads. With it, the edge that is cut off waited 5 s in `checks/defects/busy-object-that-loads-ignores-a-cut-edge.js`, and the callers that reach every node waited 7.7 s in the first script.
