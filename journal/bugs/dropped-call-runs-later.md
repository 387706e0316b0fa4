# A call that its edge had given up ran when its paused host woke

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

`checks/defects/dropped-call-runs-later.js` pauses the hosts and stores, and sends a write through a separate edge, which answers 504 after 10 s. The write had its turn 5 s later, when the nodes woke.

## Cause

A host counted a call's time from when it read the call. Only a later call from the same edge could show how long that one had lain in the socket.

## Fix

A host notices that its loop has stood still (`PauseDetector`). For the next three seconds it compares each call's delay with that of the same sender's last call before the pause, and deducts the
difference from the call's time, up to the length of the pause. That bound keeps a sender whose clock drifts or was suspended from having its calls dropped for good.

That needs an earlier call to compare with. So a call now also says when its edge will give it up, by the host's wall clock (`HostClock`). That covers an edge's first call, a call that the network alone delays, and a suspension, which the monotonic clock misses.
Wall clocks may be wrong, so a host only turns such a call back, with a reading of its clock. An edge that still waits corrects its estimate, and sends the call again.

A call that arrived just in time could still wait 9.5 s for its turn, as a review of that fix had noted. The moment at which it is given up now also cuts its wait short (`Deadline.notAfter`), and the call is then turned back in the same way.
A socket's subscription ends with it, so that no later call overtakes it. A turn that has started keeps all of its time.

A host whose clock was behind its edge's still ran such a call, for as long as the difference, and the edge never learnt of that. So a host also turns back a call that seems to have over a second more than the time that it carries (`Deadline.fitsWallClock`).
An edge's estimate is thus corrected in both directions, by its first prompt call.

## What is left

One call can still run after its 504: a lane's first to a host whose clock is behind, or its first after a clock has jumped, if it is delayed by about as much as that error. So can any call within the second of slack.
A case of `DeadlineTest` that is expected to fail shows this. Its client was told `applied: "unknown"`, so no answer is wrong.
To the host, such a call looks just like a prompt one from an edge whose clock is right. Only a round trip to the edge before the turn could tell them apart, and every failover would pay for it.

## Cost

Ten more bytes in each call. A lane's first call to a host whose clock is over 10 s ahead, or over 1 s behind, takes a second round trip. If it is ahead by less, the calls that wait there until the lane has learnt that lose their places in the queue, or get a 429 sooner if their object is overloaded. Nodes of d105f5d5 ignore the new fields.

## Tests

`DeadlineTest.aCallWaitedForAPausedHostBeyondItsDeadline_itNeverRunsThoughNoOtherFollows`, which fails without the fix. The script exits with 0.
An independent review read the fix for calls that it drops wrongly, found none, and added two cases for a first call and a delayed one. Those now set the new field, and pass. `LateCallTest` runs the first with real edges, also with wrong clocks, and fails without the fix.
An independent review found that two of its three cases never sent their call to a host. All three now do, and demand the 504. It found no way for a wrong clock to have calls refused for good.
`DeadlineTest.aDelayedCallArrivesJustInTime…` fails without the cutoff. `LateCallTest.theHostsClocksAreAlmostTenSecondsAhead_…` fails if a call that is cut off is refused instead of turned back.
A second tester made the wall clocks jump by 9 to 60 s several times a second, with pauses and overload, and once with a node of d105f5d5. Of 26,000 writes none applied twice, out of its socket's order, or after `applied: "no"`.
`DeadlineTest.theHostsWallClockIsAMinuteBehind_…` was expected to fail until hosts turned back calls with too much time, and now passes. `LateCallTest.theHostsClocksAreBehind_…` shows that a real edge learns the difference.
