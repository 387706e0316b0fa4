# Alarms that called one object waited for minutes

The author of the held alarms noticed it in a test.

## How it showed

In the simulation, 300 alarms fell due at once and called one object, which takes two locking turns a second there. After five minutes only 165 had rung, and that object had been idle for most of the time.

## Cause

A call's timeout got the backoff of a throw, which doubles up to ten minutes. Its jitter is only a quarter, so the crowd came back together, and most of it timed out again.

## Fix

After a timeout an alarm waits for at most 10 to 30 s, drawn evenly. All 300 have now rung after 190 s.

## Cost

An alarm whose callee is down for long tries every 20 s or so, and its `attempt()` rises that much faster.

## Test

`CrowdOfAlarmsTest`.
