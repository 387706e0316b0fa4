# A flood of new names passed for recovery, and shut all other work out

The authors had admitted it themselves, before the review of d105f5d5 that made the list of known bugs.

## How it showed

3,000 clients called new names with turns of 2 ms. Writes to an existing object of that host got 429 for all 30 s (`checks/defects/flood-of-new-names-starves-other-objects.js`).

## Cause

A call to an object with no known owner is recovery. No edge limited it for the host, and the host refused recovery only at a delay of 1.5 s, but new work at 0.6 s. So the delay stood between the two, and all new work was refused.

## Fix

No class has priority at a host any more. Costly turns [wait in their method's queue](flood-starves-other-objects.md), where objects that have had no turn form a line of their own.
Cheap calls [wait in the intake](failover-starves-untouched-objects.md), where each method's recovery and its new work have a line each. So it no longer matters that a new name counts as recovery.

## Cost

The host claims a name before its call is refused. The first call to a new name shares the fate of a flood of the same method on new names, since nothing tells them apart.

## Tests

`HostAdmissionTest` and `CostlyMethodsTest`. An independent review took the intake and the methods' queues out, and saw cases of both fail. The script passes with a longest wait of 2.5 s.
