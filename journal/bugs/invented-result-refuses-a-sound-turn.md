# An invented `false` got a sound turn refused

It was found by a tester who tried to break [the check for substituted calls](call-chosen-by-the-clock-applies-twice.md), which had caused it.

## How it showed

A turn called the members of a set until one returned false, and its owner was killed. The next owner began with another member, and got `key_reused` in every attempt (`checks/defects/invented-result-refuses-a-sound-turn.js`).

## Cause

The rehearsal was given false, and returned at once. Any rehearsal that returned was taken to have shown all of the turn's calls.

## Fix

If a rehearsal with zeros and false does not show the earlier call, a second one follows with ones and true, with empty collections, and with strings and records made of ones (`InventedResults`). To distrust every rehearsal with an invented result would have let nearly every real substitute through.

## What cannot be fixed

A turn that returns early on both, as by `if (!"ok".equals(result)) return`, still seems to leave out the earlier call. After a crash it gets `key_reused`, and an alarm or a hook [does so in every attempt](refused-substitute-is-sent-next-time.md) on that host. A run with fresh inputs is dropped.
The host cannot tell such a turn from one that ignores the result and makes a substitute.

## Cost

A further attempt may run its code once more for each new call.

## Tests

`FurtherAttemptsTest.retryBeginsWithAnotherMemberAndStopsAt…` and `freshClockChoosesAnotherAccount…` fail without the fix. `…AndWantsOneWord…` is expected to fail. The script exits with 0.

Another tester tried a result that neither rehearsal can invent, a record, in a run with fresh reads. That [let a wrong call through until a later fix](alarm-believes-in-a-call-that-it-took-back.md).
