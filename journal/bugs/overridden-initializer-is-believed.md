# An added member gets an initializer that a constructor overrides

This bug is open. Two fixes were built, and both were undone.

- **Found by** reading.
- **How it shows:** A class gains `int limit = 10`, and its constructor `Account(String plan)` sets another limit for some plans. Every older account is read with 10, and its next write saves that.
- **Cause:** Only a parameter with the member's own name casts doubt on a nonzero initializer.
- **Test:** `JavaPlacesTest`, which is expected to fail, and `third-fixes/deploy-misses-a-constructor-that-overrides-an-added-member`.

## What was tried

The first fix had a deploy compare the instructions by which each constructor assigns the field. A tester found that it missed an override in a lambda or in another class's helper, and refused a member that all constructors set alike.

The second, [kept as a patch](../patches/comparing-constructors.patch), followed each variable and field back to the code that it was made from. Another tester found it wrong in both directions again: `requireNonNull(fee)` counted as a change, and `getTags().add(tag)` did not.

That tester also found a fault of both which is worse than the bug. The doubt was part of a type's shape, so the same jar had another shape after the upgrade from 0.4.0. With `--app`, every upgraded host then refused its code, and **the cluster served no object at all.** `third-fixes/upgrade-with-the-same-jar-serves-no-objects` shows that.

A further attempt has to keep its doubt out of the shape, and raise it only for a member that the same deploy adds. No reading of bytecode will be exact.
