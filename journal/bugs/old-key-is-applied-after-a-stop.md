# An old key was applied after a stop

The testers of storage and of shares each found it on real processes, at ac941e04.

## How it showed

After a cluster had been stopped for a while, a UUIDv7 that was older than the window, by up to the length of that stop, was applied on first use. Nothing was applied twice.

## Cause

Only the key clock judged a key's age. It never makes up lost time, so that no wrong wall clock can drop results early.

## Fix

The horizon still lags, and results are kept as before. From format 4 on, each step of the key clock also names a window before the time that at least two replicas' wall clocks have reached.
A host refuses a client's unknown key from before that time, if its own wall clock agrees. Each step replaces that time, so it is neither pinned nor passed on.

Letting the key clock catch up would have been simpler, but a jump of the wall clock would then drop fresh results.

## Cost

The refusal begins with the first step after the stop, which may take 30 s.

## Test

`WrongClockTest.shardWasStoppedForADay…`.
