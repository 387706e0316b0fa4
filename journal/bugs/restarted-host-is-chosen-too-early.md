# A restarted host was given objects while its node was still applying its logs

The check from outside found it.

## How it showed

In `checks/defects/restarted-host-is-chosen-too-early.js` a standby served 5,000 writes a second, until their home node came back. Writes then waited for 13 to 27 s, while the standby was idle.
The check from outside met the same with objects that were moved to such a node, or were woken there by alarms.

## Cause

Edges and shards chose the first living host in line, and a host could not say no. It could only ask to be handed nothing back, and did not even do that while its replicas were opening or waiting at the restart gate.

## Fix

A host can decline to claim an object (`ClaimPolicy`). Whoever chooses a host says whether there is another left to try, and only then may it decline. So an object is taken even if every host would rather not.

| The way in | What happens |
|---|---|
| An edge's choice or guess, a move, a call or a message from another object | The host answers `DECLINED`, and the caller asks the next at once. It passes the host over for a second plus the lag that it names (at most 10 s), and brings it back over four more (`Candidates`) |
| An old hint | The host answers `NOT_HERE`, and the edge chooses afresh |
| A wake-up for an alarm or an outbox | The host declines, and the shard asks the next (`WakeUpTargets`) |
| A hand-back, or a claim ahead of a call | The host's batches say that it is full, and it ignores the invitation |

A node counts as catching up from its start until all its replicas have been let in and have applied their logs, whatever its disk held, and later whenever one is far behind (`CatchUpWatch`).
A host in a process of its own cannot see that. After a start in a running cluster it declines a shard of its own region until that is led from there, for at most a minute.
The same mechanism serves a host that is [full](full-heir-takes-every-object.md), [late](late-host-keeps-leases-it-cannot-use.md) or [impaired](stuck-reads-end-node-after-node.md).

Only the choice of the claimant has changed. Edges could always disagree about that, so the rules of leases and their models are as they were.

## Cost

While a host declines, objects that it does not hold run further away, and move once more when it is well. That includes the whole time for which its node refills a replica.
An edge without a hint may pay a redirect to reach an object that the host does hold. If all hosts decline, a call first asks up to three in each region.
`Call`, `WakeUp` and `WakeUpResult` have a new field each, and there is a new status. Older nodes neither allow nor send a refusal, so both versions can run side by side.

## Tests

`DecliningHostsTest` has a case for each way in, and for every host declining. Six of its ten cases fail if hosts never decline; the others show that somebody still serves. `CatchUpWatchTest` has the node's side.
The script's longest wait was 5.7 s on the fixed code, and 1.5 s once the changes to elections were in. One more run could not set up, because the machine was too busy.
In one run of the check from outside, on four cores at 800 requests a second, the longest waits were 4.9 s in `moved-to-restarted:500`, 8.5 s in `old-disk:502` and 4.6 s in `empty-disk:504`.
That run still broke promises 8 and 31 in its first minute, before any node was stopped, when three cold nodes could not carry the load.
An independent review read the ways in for a refusal after a call has had an effect, and for calls or wake-ups that go round for ever, and found none. It added a case for a forged lag, and keeps declined calls out of the counts by method.

## A host with an empty folder

At first a host in a process of its own waited for its region's store only if its folder had a map, since it could not otherwise tell a restart from the founding of its cluster.
It now goes by the maps that it gets: it waits unless it has seen one by which the cluster could not serve yet. So a new host waits too, if its region's store is down as it joins.
The folder no longer matters, so the test that was expected to fail became the same as its neighbour. A test of the founding took its place in `DecliningHostsTest`.
