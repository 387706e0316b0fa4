# A read of a name that was never written ran beside that name's other turns

The check from outside found it.

## How it showed

`checks/defects/read-of-a-new-name-runs-a-second-copy.js`: during a slow read of a new name, three writes to it were acknowledged by a second instance.
Reads of such a name also ran beside each other, on one host or on several. No answer was wrong, but the promise of one copy had an exception.

## Cause

Such a read must store nothing and must not choose the name's home, so it took no lease. It ran on an instance of its own once the directory's leader had confirmed that the name was unused.

## Fix

That confirmation is now a *trial lease* (`TrialLeases`), from the directory partition or, for a generated name, from its shard. While it lasts no other host gets one, and the name gets no home, claim or move.
The host runs the name's reads one at a time, renews the lease during a slow one, and releases it. Hosts take turns, and a writer goes first.

| Question | Options | Choice |
|---|---|---|
| Which lease? | an ordinary one that is deleted on release; a lease of its own | Its own. An ordinary lease needs a home, and a host that died would leave both behind |
| Where is it kept? | in the table; in the leader's memory; in every replica's memory, by way of the log | The last. Nothing is stored, and a new leader need not hold up all new names |
| How does a shard hold back a claim? | when it applies the batch; before it logs it | Before. Replicas time these leases by their own clocks, so the leases must not enter a verdict |

`testing/models/trials.pml` checks the rules, and finds two copies when any of four is taken out.

A host renews the lease for as long as a read runs, even if it has lapsed by the host's own clock. At first it did not. A host counts a lease from when it asked, so one that had
waited over a second for the name got a lease that lapsed before its first renewal. The leader then freed the name in the middle of a slow read, with no fault at all.

A host also remembers the strikes of such a name now, so reads that never end are quarantined as they are for any object.

## Cost

- A first write waits for a read of that name that is running, and for up to 1.5 s (`--failure-timeout`) if that read's host has died.
- Reads of one unwritten name from several regions wait for each other, for about a round trip to the leader each.
- A replica that has just started from its table lets no new name be read or created for 3 s, should it lead that soon.
- Questions and log entries have new fields, which d105f5d5 ignores. The exception remains until all nodes are upgraded.

## Tests

`UnwrittenNameTest`, whose cases of a slow read fail without the fix. The simulation now holds reads of empty state against the leases too, where it used to excuse them. The script passes.
An independent review went through changes of leader, restarts, dropped entries, moves, floods and forged fields by reading, and found the lease that lapses after a long wait. `aSlowReadHasWaitedLongForTheName_theFirstWriteStillWaitsForIt` fails without that fix.
