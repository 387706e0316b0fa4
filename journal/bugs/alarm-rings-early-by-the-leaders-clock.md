# An alarm can ring early by its leader's clock

The author of [hosts' timers](../punctual-alarms.md#what-failed) found this by reasoning.

## How it shows

A host's wall clock jumps ahead by less than a thirty-second of the time since its last wake-up, and its monotonic clock runs fast. An alarm that was set for less than two seconds ahead then rings before the leader's clock has reached it.
It is early by at most what the monotonic clock has gained since that wake-up, which is at most 30 s old. It is never early by the host's wall clock.

## Cause

`LeaderClock` carried the leader's last reading forward on the host's two clocks. If both gain, nothing on the host shows that.

## Fix

When a host sets a timer, it asks the leader for a reading at that time (`LeaderWatch`, `ClockTeller`). The answer is late only by its way to the host, as the estimate was.

A tick that is shorter than the round trip to the leader is set too late for that. So a leader that gets a question after its time also answers those of the same period for the next half second. A tick now costs two small messages, which ticks of the same millisecond share.

A reading from the host's own region, where a leader normally is, is never carried forward, and nor is that of a wake-up. One from another region counts for up to 200 ms more, at four fifths of the host's rate, which is safe at every rate that leases tolerate.

## What we tried

We counted only four fifths of a reading's age, which is safe at every rate that leases tolerate. In `AlarmTimersTest`, 1,922 of about 2,400 ticks were then late by more than a period, where fewer than 120 may be.
That breaks the promise of punctual ticks for all who have sound clocks, so we took it out.

With the word alone, also from afar, the same test had 170 and 214 late ticks, because its links hold up one message in a hundred for up to 200 ms. Sending a reading every 10 ms made that worse, with 308 and 338, since each of them could hold up the next.

That count is noisy. Over twelve streams of random numbers it was 72 to 131 (mean 99) as built, and 54 to 181 (mean 115) without the unasked answers. With readings carried forward at the full rate, much as before, it was 64 to 188 (mean 130).

We did not try having the leader hold back such a turn's commit until its own clock agrees. That changes the protocol, and would delay the other commits of the batch.

## Test

`LeaderClockTest`, and `AlarmTimersTest.leadersClockFallsBehind_noTickComesBeforeItHasReachedThatTime`.
