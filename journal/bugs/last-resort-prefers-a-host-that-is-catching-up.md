# When every host declined, edges preferred the one that was catching up

The check from outside showed the wait, and the developer of the fix found this cause by reading.

## How it showed

In run 60 (`--pin --seed 1`, fault `last-copy:117`), writes to the busiest object waited for 13.9 s after a cut was healed. The object had gone to a node that had just started with an empty disk, and ran 2 to 5 turns a second there.
That node took about 250 objects in four seconds, although it [declines claims](restarted-host-is-chosen-too-early.md) until it has caught up. A warm host ran up to 1,900 turns a second meanwhile.

## Cause

If all hosts decline, an edge takes the first in line among those that are least behind. A host that is catching up has no queue yet, so it named no lag, and seemed better than a warm host that a burst of claims had put 150 ms behind.
The record does not hold the refusals, so we infer that the warm host declined for that reason.

## Fix

A host that declines says whether it would do so even without its lag. Edges count such a host as a further second behind. That handicap does not wear off, so among hosts that all have it the choice is as before.

## Cost

While one host catches up, a full standby takes objects until it is about a second behind, where 150 ms had been enough to spill them. `Reply` has a new field, which older nodes ignore and do not set.
Only the choice of the claimant has changed, so the rules of leases and their models are as they were.

## What is open

No gain has been measured. That fault cost 8.4 s in run 66, without the fix, and 9.6 s in run 69, with it. A tester only read the change.

A host whose node has caught up counts as fit, although its code is still cold. Wake-ups for alarms do not compare lags, and neither does the first call of an edge to a shard, if the hosts have only declined its trial.

## Tests

`DecliningHostsTest.homeCatchesUpAndTheStandbysAreALittleBehind_…` fails without the handicap, and its neighbour shows that a standby which is far behind is still spared. `ClaimPolicyTest` has the side of a full host.
