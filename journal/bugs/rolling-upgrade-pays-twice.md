# A rolling upgrade from 0af4bc01 pays twice

The authors of atomic calls found this, and [listed it as a limit](../atomic-calls.md#what-a-rolling-upgrade-costs). The round's list of bugs did not accept that.

## How it showed

While any node ran 0af4bc01, an alarm on an upgraded host paid one object, and its owner crashed. The next attempt read another time or state, and paid another object. Both payments stayed.

## Cause

At format 1 a new host made plain calls, which are saved at once. But it kept none of the call logs by which 0af4bc01 made a retry go the same way.

## Fix

At format 1 a new host gives up the turn at such a call, with an outcome that counts as "never ran" (`CallingTurn.AWAITS_UPGRADE`). Any call that it does send is marked as one that may only read, so a callee with another jar cannot write either.
The one exception is a call that a log of 0af4bc01 lists as perhaps applied, with the same arguments. Every later attempt reckons with that call anyway, so it is repeated under its key, and most half-done work still finishes among mixed releases.

`status` names the nodes that calls wait for. A hook that never ran no longer lengthens its pause, and a waiting `onPresence` is tried once a second instead of fifty times.
The rule that a turn which has written may only call methods that read is gone, with the flags that served it.

## What we rejected

- Sending every call as a read, with its key, so that the callee's record would answer a repeat and no exception were needed. No release looks up the key of such a call.
- Repeating the calls that a log lists as harmless. One that was refused as a cycle would run afresh, and no log would say so.
- Repeating a logged call with fresh inputs after its failure. `HalfDoneWorkTest` showed that it was then applied with arguments that no later attempt could know.
- Repeating no call once the inputs are fresh. Sixteen more of its recorded turns then waited without need.

## Cost

- From the first upgraded host until a few seconds after the last upgraded node, turns on upgraded hosts cannot call methods that write. That is an outage of those turns, and outboxes can fill meanwhile.
- Each waiting alarm costs a run and a commit every second, and each waiting hook a run.
- A half-done turn that needs a new call waits too. Before, it went on once it had repeated its old ones.
- An old host's turn gets a timeout if its callee has to wait, and its alarm counts that as an attempt.
- A host of 0.2.0 or 0.3.0 beside one of 0af4bc01 still has the bug.

## Tests

`CallsDuringUpgradeTest`, `HalfDoneWorkTest.newHostTakesOverDuringTheUpgrade` and `UnfinishedUpgradeTest` fail without the fix. `checks/upgrade.js` demands the refusal beside real nodes of 0af4bc01.

Several tests had let a new host at format 1 stand in for an older caller. They now rewrite atomic calls into plain ones on the network (`FirstFormat.withOlderCallers`). Such an alarm has no key, so they use a hook or a message, and `HalfDoneWorkTest` covers alarms.
