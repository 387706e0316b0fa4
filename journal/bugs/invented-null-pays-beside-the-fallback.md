# An alarm charged both a card that had rejected it and its fallback

It was found by a tester who tried to break [the fix for collected rejections](alarm-that-collects-failures-never-recovers.md), which had caused it. No release had it.

## How it showed

An alarm kept the receipt of a payment, caught its rejection, and paid with a second card if it had no receipt. It threw for another reason. Once the first card had recovered, both were charged (`checks/defects/invented-null-pays-beside-the-fallback.js`).

## Cause

The rehearsal gave the first payment null for a result, which to the code looked just like the rejection. So the second payment seemed to follow a success too.

## Fix

Before a turn insists on a failure that it has followed with other calls, it is rehearsed with every kind of invented result. Some run has to return, and each that returns has to make those calls.

At first that rehearsal let all the turn's old failures succeed at once. Another tester showed that this charged a card beside its fallback when some other failure had caused the throw, and stranded an alarm too
(`checked-status-pays-beside-the-fallback.js` and `fallback-strands-an-alarm-that-notes-a-failure.js`). Now only the one call succeeds, so a run returns only if that failure was the reason for throwing.

## Cost

A turn that [collected two failures](alarm-that-collects-two-failures-never-ends.md), or that [stumbled over an invented result](alarm-that-stumbles-in-rehearsals-never-ends.md), then failed in every attempt. Those files tell what was tried, and what is left.

## Tests

The case "falls back without a receipt" of `FurtherAttemptsTest.fallbackWasPaid…`, and `onlyOneOfTwoRejections…`, fail without the fix, and the script exits with 0.
