# An alarm was told that a call had succeeded, although other arguments had been applied

## How it showed

Found by a review of [another fix](alarm-dies-in-a-failover.md), and then shown in the simulation. An alarm passes a sum to another object, and sets it to 0. `add(5)` was applied, but the answer was lost.
A client added 3, the alarm then called `add(8)`, and was given the result of `add(5)`. The 3 was in neither object. On d105f5d5 the alarm got `key_reused` for ever instead. Hooks and messages did the same.

## Cause

The first call cannot be undone, and a second must not be applied. So once a turn's inputs have changed between two attempts, no answer is both true and of use. Its inputs are its object's state,
the clock, what it reads from other objects, and its effect's result. Only the clock was kept the same.

## Fix

A call with other arguments is never given the first result. It gets `key_reused`, with a text that says what happened.

To keep that from happening, an alarm, a hook, a message or a turn that one of them has called saves a row before it calls a method that writes (`UnfinishedTurns`). The row has the answers to its reads, and all that is needed to
run it again without its sender or its effect. While the row exists, a turn that may write has the unfinished one run first, and is refused if that still cannot finish (`WriteBarrier`). Reads go on.

- If a call got no answer, writes are refused until it has one, since the callee may have applied it. That [ends after 10 minutes](slow-alarm-stops-all-writes.md).
- If a callee failed after another object was changed, or an outbox is full, writes are refused for 30 s. That has to end, because two objects could otherwise wait for each other for ever.
- If the turn's own code threw, it runs once more, and then the write goes ahead.

A change of presence that is refused in this way is told again later. A client's call has no such row, since its client may never retry. It was never given the first result either: it fails with `applied: "unknown"`.

**What cannot be fixed.** Take a turn that calls `add(5)`, and then throws for as long as its object is in that state. Unless a write is let through, neither it nor its object ever gets on. After the write it calls `add(8)`.
To apply that breaks "at most once", to report success is false, and to call `add(5)` in its place runs code that nobody wrote. What is left is to say so. The code can catch `key_reused`, and if it does not, every attempt fails and is logged.
The 30 s are a choice of when to take a callee's failure for one of this kind.

A called turn that fails after a call of its own is of this kind too, and gets no 30 s. Its caller has been told of the failure and may have caught it, so the host may not run it again by itself.
The host cannot know whether the caller will repeat the call, and the very write that it would refuse meanwhile may be the one with which the caller makes up for the failure.

## Cost

- Availability: an object takes no writes for up to 10 minutes while a callee of its alarm, hook or message is down, even if the call never arrived. Nor does it take new sockets, if it has `onConnect`.
  Its reads wait for each attempt, which takes up to 10 s, so some of them time out. Deleting the object ends this.
- Speed: such a turn waits for one more commit before its first call that writes. An object that has ever sent or received a message may read one more row after each activation.
- Format: the row is new, under the key `f5`. Older hosts leave it alone and do not keep the rule, and a row whose turn they have finished is removed by the next write.

## Tests

`ChangedArgumentsTest` tries five kinds of turn with timeouts, crashes and failing callees. `TallyStormTest` checks under random faults and moves that no amount is lost or doubled. Both fail without the fix.
`SavedWorkTest.argumentComesFromState...` demanded the wrong answer, and now demands that it is not given.
The scripts `alarm-dies-in-a-failover`, `alarm-dies-in-a-move`, `hook-never-gets-over-a-failed-call` and `restore-doubles-an-alarms-call` exit with 0.

An independent review found that [writes could be refused for good](slow-alarm-stops-all-writes.md), and that a read's failure was not kept. An alarm that caught one and passed a default got `key_reused` in every later attempt, once the read succeeded.
The row now keeps failures too (`WriteBarrierTest.alarmCatchesTheFailureOfARead…`, which failed before). That class also tries sockets, presence, a type that is gone, a called turn that fails, and the 429's `applied: "no"`.
By reading, the review found no way for a resumed hook or message to apply twice or out of order.
