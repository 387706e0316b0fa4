# Deploy breaks the JDK's timer thread

It was found by the tester of the operator's tools.

## How it showed

From 30 s after a deploy, every callback that followed a `completeOnTimeout` threw, until the host restarted.

## Cause

The JDK starts one thread for all such timeouts, at their first use. It inherited the first version's loader, and was stopped as one of that version's threads.

## Fix

`JarLoader` has the thread started before any object code exists.

## Cost

One idle thread.

## Test

`TimerThreadTest`.
