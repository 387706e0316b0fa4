# An owner whose clock was behind stopped the alarms of all other hosts

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

Found by reading, and then shown in the simulation. One host's wall clock was an hour behind, and more than 256 of its objects had alarms due. No alarm of that shard rang any more, on any host.

## Cause

An alarm never rings early by its owner's clock, so that host declined each wake-up. The shard has 256 wake-ups open at a time, oldest first, and so kept offering the same ones.

## Fix

The host says how long it is until the alarm is due by its own clock. The shard sets the object aside for that long, or at most 10 s, outside its window.
That host's own alarms still wait for its clock. Its objects read the same clock, so one that sets its next alarm for a second after `now()` would otherwise ring without a pause.

## Cost

When such a clock is set right, its host's alarms ring up to 10 s later. `WakeUpResult` has a new field, which older versions ignore.

## Tests

`AlarmTest.oneOwnersClockIsAnHourBehind_itsManyAlarmsDoNotHoldUpAnotherOwners`, which fails on d105f5d5.
An independent review read the deferral on both sides, and found no fault.
