# An alarm relied on a call that it had undone through another object

It was found by the author of [the fix for an undone call](alarm-believes-in-a-call-that-it-took-back.md), from reading that fix. The tests for it showed the other forms below.

## How it showed

An alarm booked a seat, found the wallet empty, had a desk give the seat back, and threw. Once the wallet was filled, a further attempt charged it and saved "booked" with no seat. None of these forms takes a fault.

- The desk gave the seat back by a call or by a message, or the desk had booked it and the alarm gave it back.
- The alarm gave the seat back because of its own state, and a write then changed that state.
- An alarm had the desk book a seat unless that was taken, and was rejected by the wallet. A fresh read saw its own booking, so it returned and never charged.

## Cause

The host knew only the callee of each call, and not what that callee had changed in turn. And it looked for undone calls only in a run with fresh reads, and only before a new call.

## Fix

A callee now tells its caller the *footprint* of its turn: the objects that it has changed by calls, at any depth, and those to which a message was sent. A call may have undone an earlier one if their footprints overlap (`Footprint`).

One rule now holds for every attempt, whatever has led it another way. It does not take effect if it repeats a call, and leaves out a later one that may have undone it. If an attempt has thrown since that later call, it is also refused any new call in between.
`testing/models/replay.pml` has the first half of that rule, and breaks without it.

## Cost

- Availability: such an alarm or hook fails in every attempt, until it is cleared or set again. That includes some whose later call undid nothing, as when two callees both call one counter. A footprint of over 32 objects overlaps all others.
- Format: replies to objects, key records and logs have a further field, which older nodes ignore. A callee on an older host reports no footprint.

## What cannot be fixed

A message is applied after its sender's turn has ended, so no footprint has what its receiver does in turn. Nor can the host know that a change to one object *means* the undoing of a change to another, as a refund in a separate ledger does. The first call's result is still true there.

## Tests

`FreshReadsTest.alarmGaveItsSeatBack…` fails without the fix in seven cases, and `alarmHasUndoneNothing…` in the one that books at the desk. Its last case shows that an alarm may still tell an unrelated object of a failure.
