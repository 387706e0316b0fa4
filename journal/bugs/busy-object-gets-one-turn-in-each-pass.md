# A busy object got one turn in each pass of a slow loop

## How it showed

In the check from outside, writes to the two busiest objects waited 12 to 17.5 s on cold hosts, with or without a fault, which broke promises 8 and 9.
Those objects served 4 to 10 calls a second against a demand of 25 to 50, while their host served some hundreds to other names.

## Cause

An object ran turn after turn for 250 µs, and then went behind the loop's other tasks. On a cold or contended JVM one turn fills that slice, and a pass takes 100 to 500 ms.
So the object's queue really was slow, [edges limited it](busy-object-stays-limited-after-a-stall.md), and the same write was refused up to 19 times. d105f5d5 has the same slice.

## Fix

A further slice is a share of the pass that the object has waited for (`Slices`): at most a quarter for one object, about half for all together, and never over 50 ms.

## Cost

While objects have queues, a pass of a slow loop can take twice as long, and a timer can wait 50 ms more. A prompt loop behaves as before.

## Tests

`SlicesTest`, and `theLoopsPassesAreLong_aBusyObjectGetsSeveralTurnsInOne` of `HostLoopTest`, which fails without the fix.
The case of that class which demands other tasks between slices now allows for the longer slice that a pause of the machine earns.
[The runs on four slow cores](flood-starves-other-objects.md#a-slow-host-told-no-edge-to-hold-back) include this fix. The pinned run that showed the bug has not been repeated.
An independent review found by reading that a renewal never waits for a pass: each of its steps is a timer or an urgent message, and waits for at most one slice of each loop on its thread.
It found the allowance for pauses sound. Two other cases of `HostLoopTest` had lost strictness, which is restored:

- The limit of 500 turns before another method's had become 2,500, since one pause of the machine could break it. `CostlyMethodsTest` now demands the 500 on a simulated clock.
- The case about long tasks had moved to `CostlyMethodsTest`, so nothing tested that the real loop lets a costly method's turns follow each other. A new case does, and fails if they queue behind the other tasks.
