# A rejection with deeply nested data halted every host that took over its sender

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

A receiver refused a message with data that was nested 1,000 deep. The sender's host halted, then each host that took over, and all of them again after a restart.
An effect that threw the same `Rejected` did likewise, and so did a sender with no hook at all (`checks/defects/rejection-of-a-message-ends-every-host.js`).

## Cause

The host built the hook's arguments as one JSON text, on its loop. For that it parsed the rejection's data and wrapped it one level deeper, which passed the parser's limit. An exception on a loop ends the process.

## Fix

The loop no longer reads any of it. It hands the hook's turn a `Report`, which holds the item and the answer as they are, and the turn builds the `Undelivered` or `EffectResult`. The log line for a missing hook uses only the detail.
A refusal that is already stored comes back too, since nothing stored has changed.

## Cost

None.

## Tests

`AwkwardReportsTest`, of which 8 of 12 cases fail on d105f5d5. The script and its control exit with 0.
