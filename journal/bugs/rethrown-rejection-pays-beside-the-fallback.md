# An alarm that pays a fallback and then throws the rejection pays both

It was found by a tester of the fixes for retried turns. It takes no fault.

## How it showed

An alarm caught a card's rejection, paid by invoice, and threw that same rejection. Once the card had recovered, it was charged too (`checks/defects/rethrown-rejection-pays-beside-the-fallback.js`).
The same tester saw both paid after a throw of something else, if the turn told the card's success by a word or an amount.

## Cause

A turn that throws a callee's old failure has that callee run again, so that it can [get over it](hook-never-gets-over-a-failed-call.md). The calls that it made after the failure may then be left out, and the host logs a warning.

## What cannot be fixed

An alarm that reports a rejection to a monitor, and throws it, makes the same calls and gets the same answers. That one has to get over the rejection, and the host cannot tell a report from a payment.
It takes the throw as the author's wish that the call be tried again. After a fallback, a turn should return.

## Tests

The script is expected to fail.
