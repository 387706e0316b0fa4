# An alarm that collected two failures gets over neither

The author of [the fix for a card that was charged beside its fallback](invented-null-pays-beside-the-fallback.md) found it. With rejections d105f5d5 did the same, but it got over timeouts.

## How it showed

An alarm paid three accounts, noted that two of them had rejected their payments, and threw. It failed in every attempt, even after both had recovered.

## Cause

A turn insisted on a failed call only if a rehearsal returned in which that one call succeeded. Here the other failure still made it throw.

## What was tried

If no single success helped, the host looked for the smallest set of old failures without which a rehearsal returned and made all the later calls, and insisted on those. That ended this alarm.
But a tester showed that it charged a card beside its fallback, if the turn told success by a word, an amount, a status or a third object (`checks/defects/several-failures-pay-beside-the-fallback.js`).
A second charge is worse than an alarm that keeps failing, so it was undone.

## What is open

The alarm still fails in every attempt. To a rehearsal it looks just like the tester's, since each makes its later call after every invented result.

## Tests

`FurtherAttemptsTest.alarmCollectsTwoRejections…` is expected to fail. `alarmNotesTwoRejectionsAndFallsBackByAWord…` fails with the attempt, and the tester's script exits with 0 without it.
