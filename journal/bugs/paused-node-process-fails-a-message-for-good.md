# A paused Node process failed a message for good

The tester of TypeScript found it.

## How it showed

After a pause of 8 s, a message was a dead letter.

## Cause

The watchdog judged the thread that reads the pipe, and made a failure of a stop for which it blamed nobody.

## Fix

It asks Linux about the process. A pause is not charged, and after 5 s of it the turn ends as not run. So do turns that were frozen, starved, or stopped by a closing host, in Java too.

## Cost

One more read of `/proc` in each tick of a slow turn.

## Tests

`InterruptedWorkTest` and `RunawayTest`.
