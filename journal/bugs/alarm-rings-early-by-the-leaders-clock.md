# An alarm can ring early by its leader's clock

The author of [hosts' timers](../punctual-alarms.md#what-failed) found this by reasoning. It is open.

## How it shows

A host's wall clock jumps ahead by less than a thirty-second of the time since its last wake-up, and its monotonic clock runs fast. An alarm that was set for less than two seconds ahead then rings before the leader's clock has reached it.
It is early by at most what the monotonic clock has gained since that wake-up, which is at most 30 s old. It is never early by the host's wall clock.

## Cause

`LeaderClock` carries the leader's last reading forward on the host's two clocks. If both gain, nothing on the host shows that.

## What we tried

We counted only four fifths of a reading's age, which is safe at every rate that leases tolerate. In `AlarmTimersTest`, 1,922 of about 2,400 ticks were then late by more than a period, where fewer than 120 may be.
That breaks the promise of punctual ticks for all who have sound clocks, so we took it out.

We did not try having the leader hold back such a turn's commit until its own clock agrees. That changes the protocol, and would delay the other commits of the batch.

## Test

`LeaderClockTest` has the expected failure.
