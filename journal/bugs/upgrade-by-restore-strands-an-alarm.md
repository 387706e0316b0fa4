# An alarm that d105f5d5 had left half done never took effect after a restore

It was found by a tester of the operator's tools.

## How it showed

Under d105f5d5 an alarm had charged an account, and had not yet taken effect when a backup was taken. This build restored that backup after the key window. The alarm got `key_expired` in every attempt (`checks/defects/upgrade-by-restore-strands-an-alarm.js`).

## Cause

A callee now keeps its answer to an alarm in a row of its own, but d105f5d5 kept it only under the call's key. The backup had that result, and the restored shard dropped it at once for its age.

## Fix

A restore now dates the keys of such calls forward by the time for which the backup has lain, so they have the rest of their window (`KeyClockLag`). It knows them by their shape, which is 32 hex digits.
When a callee repeats a result that has no such row, it writes one. So the alarm may then go on failing for any time, also after a rolling upgrade.

Another tester found that a restore which was cut short, and run again after the window, still stranded the alarm (`checks/defects/restore-that-is-run-again-strands-an-alarm.js`). The keys are now dated by the start of each run.

A reviewer saw that the window still ran on during that run, so a restore that took longer than the window stranded the alarm too. Such keys now get a week more, for the restore and for the alarm's first attempt after it.

## Cost

A client's key of that shape is remembered for longer after a restore too. The results of all such keys in a backup stay on disk for a week after its restore.
By a tester's reading, an object that moves in that week leaves the rest of it behind, and its keys get one window from the move.

## What cannot be fixed

A result that d105f5d5 has dropped before the backup or the upgrade is gone. Nor did that version record the readings of the clock, or a fingerprint that ignores the order of a set. So its half-done alarm gets `key_reused` if it passes the time, or a set in another order.

## Tests

`KeyClockLagTest.backupHasLainForAWeek…`, `restoreTakesLongerThanTheWindow…` and `OlderHostsAnswerTest` fail without the fix, and the script exits with 0.
