# An alarm failed for ever if an earlier call's result named its next callee

It was found by a tester who tried to break [the invention of strings and lists](invented-result-refuses-a-sound-turn.md), which had caused it.

## How it showed

An alarm asked a desk for a courier, called that courier, and threw because another account was not ready. Once that was ready, the alarm still failed in every attempt (`checks/defects/invented-result-hides-a-later-call.js`).
So did one whose two callees each sent a message to one audit object.

## Cause

The rehearsal got an invented answer from the desk, and so seemed to leave the courier out. In the second case the two [footprints](call-undone-through-another-object.md) overlapped.

## Fix

A rehearsal is [given the real answers of repeats](alarm-that-throws-books-in-every-attempt.md). Two messages to one object no longer count as an overlap, so an undoing that takes a message on both sides is not recognised.

## Tests

`FurtherAttemptsTest.freshReadAddsACallBeforeSeveralAppliedOnes…` fails without the fix, and the script exits with 0, also with `--audited`.
