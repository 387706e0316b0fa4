# Stuck turns shut all objects out of a method until a restart

The authors had admitted it as the cost of [an earlier fix](stuck-turns-fill-a-lane.md).

## How it showed

Once a loop had lost 256 threads to turns that would not stop, it refused their methods for as long as those stayed stuck. One caller could do that to every host, and then leave.

## Cause

The bound on lost threads was a fixed number, and the JVM cannot take a thread back.

## Fix

Beyond that number, those methods are refused only for 15 s after each further loss, and then get a few threads. The pause doubles with every eight losses beyond 320, so the lost threads stay below 512 for a year.

## Cost

Up to twice as many stuck threads. A caller who keeps making turns stick still keeps the method shut, and the last pause can be about as long as that went on.
The host stands aside until its restart, as before.

## Tests

`SideLanesTest.tooManyTurnsStayStuck_theirMethodRunsAgainAfterAPause` and `turnsGoOnStickingForADay_theLostThreadsStayFew`.
