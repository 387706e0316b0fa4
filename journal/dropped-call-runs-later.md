# A call that its edge had given up ran when its paused host woke

## How it showed

`checks/defects/dropped-call-runs-later.js` pauses the hosts and stores, and sends a write through a separate edge, which answers 504 after 10 s. The write had its turn 5 s later, when the nodes woke.

## Cause

A host counted a call's time from when it read the call. Only a later call from the same edge could show how long that one had lain in the socket.

## Fix

A host notices that its loop has stood still (`PauseDetector`). For the next three seconds it compares each call's delay with that of the same sender's last call before the pause, and deducts the
difference from the call's time, up to the length of the pause. That bound keeps a sender whose clock drifts or was suspended from having its calls dropped for good.

## What is open

A sender's very first call, and a call that the network alone delays and that no other follows, still count from their arrival. A host has nothing to compare them with. Their clients are told `applied: "unknown"`, so no answer is wrong, and a retry under the same key still applies once.
Two cases of `DeadlineTest` that end in `expectedToFail` show both. By reading, the same holds after a suspension, which the monotonic clock misses.
A fix would need clocks that agree between nodes, or a round trip to the edge before each turn.

## Cost

None.

## Tests

`DeadlineTest.aCallWaitedForAPausedHostBeyondItsDeadline_itNeverRunsThoughNoOtherFollows`, which fails without the fix. The script exits with 0.
An independent review read the fix for calls that it drops wrongly, found none, and added the tests of what is open.
