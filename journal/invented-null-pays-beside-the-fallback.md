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

## What is open

So a turn that collects two failures, makes a further call and throws, gets over neither. With rejections d105f5d5 did the same, but it got over timeouts. `FurtherAttemptsTest.alarmCollectsTwoRejections…` is expected to fail.
An untried idea is to look for the smallest set of failures without which the turn returns.

A turn that stumbles over every invented result never gets over a failure that it has caught, and fresh inputs cannot add a call to it. The same tester has three ordinary alarms that so fail in every attempt, although they used to recover
(`checks/defects/alarm-that-stumbles-in-rehearsals-never-ends.js`, which is expected to fail). One reads a balance after a payment, one takes the first of a list that a call returns, and one checks a receipt and throws something else for a timeout.
Each rule that let them through also let a second charge through. Two ideas are untried: to give a read of a changed object its past answer in place of zero, and to insist on a timeout if the rehearsal shows nothing.

## Tests

The case "falls back without a receipt" of `FurtherAttemptsTest.fallbackWasPaid…`, and `onlyOneOfTwoRejections…`, fail without the fix, and the script exits with 0.
