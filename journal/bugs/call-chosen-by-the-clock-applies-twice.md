# A turn that chose its callee by the clock had its one call applied twice

It was found by a tester of objects.

## How it showed

A turn called one of two accounts, depending on `now()`, and its owner was killed while it waited. The next attempt read a later time and called the other. Both were charged, the alarm took effect, and the client's retry got 200
(`checks/defects/call-chosen-by-the-clock-applies-twice.js`).

## Cause

Only the callee kept the first attempt's readings, and it returned them only if it was called again. A callee cannot know of a call that goes elsewhere. The same went for every other input that can differ between attempts.

## Fix

Before each call that writes, the caller now saves a log: its calls so far, and the inputs that led to them (`Replay`). An alarm, a hook or a message has it in a row of its own, which outlasts a write that is let through (`CallLogs`).
A client's call has it in its key's record. `testing/models/replay.pml` checks the main rules.

| Input | In a further attempt |
|---|---|
| `now()`, also after the first call | The first 256 readings are the same |
| Answers to reads | [The same](alarm-forgets-what-it-read.md), up to 2 MiB, or 64 KiB for a client's call |
| A timeout, a cycle or another failure that the callee does not keep | [The same](turn-forgets-that-it-cancelled.md) |
| The order of a set in an argument | [Makes no difference](call-with-a-set-dies-in-a-failover.md) |
| The order of a set or map that comes from state or from a result | The same, since both are read in their stored order |
| The order in which the members of a set are called | May differ. Each is called once |
| State, `attempt()`, claims, `config`, the jar, an effect's second result, random numbers, a list made from a set, and whatever is beyond the limits above | May differ. The `SubstitutionCheck` looks after them |

An object's code cannot generate names, so those are no input.

A call with other arguments gets `key_reused` from its callee, as before. A new call is held back while an earlier one has yet to be repeated, and the turn is *rehearsed*: it runs with [invented results](invented-result-refuses-a-sound-turn.md), and that run is thrown away.
If the earlier call does not follow, the new one gets `key_reused`. Without the rehearsal, a turn that merely calls the members of a set in another order, or has one more subscriber to tell, would be refused too.

The callee still keeps its copy of the readings, for first attempts that ran on an older host.

## What cannot be fixed

Whether the earlier call follows can depend on the new call's real result. Then the host must either refuse turns that are sound, or find out afterwards. It finds out afterwards: that attempt fails with a text that says so, and an error is logged.
A client gets `applied: "unknown"`, and a message comes back. An alarm or a hook takes effect in its next attempt, since nothing can be undone.

## Cost

- Speed: a turn waits for one commit before each call that writes, where it waited only before the first. That commit holds the whole log. A repeat of a call needs none. An alarm, a hook or a message may read one more row.
- Availability: an alarm or a hook whose state has changed, so that it calls another object in place of one that may have been changed, now gets `key_reused`, unless [an attempt has thrown since](alarm-cannot-give-up.md).
- Format: the rows under `e0` and `f6` and a field of key records are new. An alarm that is cleared while it is half done leaves its row until another of its name makes a call.
  The reads that an older host has put into the row `f5` are still used. An older host that takes over from a newer one sees no log, and reads afresh.

## Tests

`RepeatedInputsTest` tries six kinds of turn. Its tests of the clock, of a client's reads and of changed state fail without the fix. Others show that a set's order and an added callee are no obstacle, and that an older host's row is read. The script exits with 0.

A second tester ran 1,815 turns that chose their callees by the clock and by reads, through crashes, pauses and moves, and 2,730 plainer ones beside hosts of d105f5d5, and each call was applied once.
But sound turns that used to finish were refused or failed: see `invented-result-refuses-a-sound-turn.js`, `retry-fails-because-a-member-left.js` and `alarm-cannot-give-up.js` in `checks/defects`.
