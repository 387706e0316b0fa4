# A slow wall clock starved other hosts' calls

The tester of the core found it.

## How it showed

While a host with a slow wall clock kept calling an object, calls from other hosts timed out. A host with a fast clock starved itself.

## Cause

Turns were dated by the wall clock, and the older turn wins. The slow host's new turns were always the oldest.

## Fix

Turns are dated by `AgeClock`, which catches up with the age of every call that it sees. From format 4 on, replies carry its time back to the caller.

## Cost

A reply to a call is 8 bytes longer.

## Tests

`CallsWithWrongClocksTest.oneHostsWallClockIsWrong_turnsOfBothHostsGetTheLock`.
