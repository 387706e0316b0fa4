# An array of arrays escaped the check on sizes, and halted a node

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

In `checks/defects/huge-two-dimensional-array-kills-a-host.js`, a method made `new long[n][n]` with a caller's n. The heap filled, and whichever
thread then got the `OutOfMemoryError` decided whether the node lived.

## Cause

Making an array cannot be stopped, so its size is checked first. The weaver did that for the two instructions with one length, but not for
`multianewarray`, nor for the JDK's methods that are told a size. And several turns could each take a quarter of the heap at once.

## Fix

- `AllocationChecks` covers `multianewarray`, `Array.newInstance`, `Arrays.copyOf`, `String.repeat`, and the capacities of the JDK's
  lists, maps, builders and buffers. The headers of the inner arrays count too. The JDK's methods throw `OutOfMemoryError` instead of
  trying, so that their objects still earn a strike.
- A method reference to one of those methods is pointed at a new method that makes the check first (`SizedReferences`).
- The running turns of a process share a quarter of the heap for arrays of over 16 MiB (`LargeArrays`). A turn that finds no room gets a retryable 429.
- A call of `Method.invoke` or `Constructor.newInstance` is checked when it runs, since only then is its target known (`SizedMethods`).

Other methods of the JDK can still fill the heap from inside, as `docs/objects.md` says, and so can the listed ones through a method handle or a serializable method reference.
No list of methods can be complete, because the JVM has no limit on what one thread allocates. Only a process for each object could close that.

## Cost

A comparison before each such call. Turns that need very large arrays at the same moment may be refused for now.

## Tests

`LargeAllocationTest`, which fails without the fix. The script passed five times in five.
An independent review added the method references, and found the way round by reflection. The four cases of `hugeSizeByReflection_isCheckedToo` failed before that was closed.
A second independent review read the checks of reflective calls, and found no fault in them.
