# An alarm was charged with failures although it had never run

A tester of objects found it. The [write barrier](alarm-is-told-that-other-arguments-were-applied.md), which is newer than d105f5d5, had made it common.

## How it showed

One alarm waited 11 s for a callee, and so held its object's writes back. Another alarm called nobody, never threw, and gave up after three attempts.
Its first run was told that it was the fifth, so it gave up untried. It also rang late, by a wait that doubled for as long as the first alarm was stuck.

## Cause

Every outcome but a return counted as the alarm's failure, even the host's own refusal to run it.

## Fix

If the host refuses to run the code for the moment, the alarm waits for one second and keeps its count. That covers the barrier, and a method whose other turns are stuck.
The object's other due alarms are put off in the same commit, so they keep their order, and a thousand of them cost one commit a second.
A quarantine and a jar without the hook still count, as [the documents](../../docs/objects.md#alarms) say.

## Cost

An object whose alarms are held back commits once a second, where it used to back off.

## Tests

`WriteBarrierTest.otherAlarmsAreHeldBack…` fails without the fix. `checks/defects/alarm-counts-attempts-that-never-ran.js` showed the bug, and now passes.
A second tester held back 40 alarms on each of 12 objects through the loss of a node, and each rang once, as its first attempt. Those that fell due at different moments of the wait did not keep their order, which the documents do not promise.
