# Drained hosts stayed unused when the last serving one died

The list of known issues admitted it.

## How it showed

One of two hosts was drained, and the other died. No object was served until an operator ran `drain --cancel`.

## Cause

A shard [kept a draining host](drain-leaves-only-dead-hosts.md) for want of another, but was never given one back.

## Fix

Once every serving host has been silent for 3 s, `Staffing` uses the draining and drained hosts that are alive. They count as draining again, so `remove` refuses them, and `status` says why. The drain goes on when another host runs.

## Cost

A drained host gets objects during a restart of the only serving one.

## Tests

`StaffingTest.whenTheLastServingHostDies_…`, and `checks/defects/recovery/drained-hosts-stay-unused.js`.
