# An added member got an initializer that a constructor overrides

- **Found by** reading.
- **How it showed:** A class gained `int limit = 10`, and its constructor `Account(String plan)` set another limit for some plans. Every older account was read with 10, and its next write saved that.
- **Cause:** Only a parameter with the member's own name cast doubt on a nonzero initializer.
- **Fix:** `ConstructorCode` trusts one pattern, the fixed assignment that an initializer makes, and doubts any other use of the field by code that a constructor can reach. The doubt goes with the offered shape, and is never recorded. It refuses only a deploy, and only for a place whose shape is neither recorded nor in use. A host's start never asks. Readers and restores ignore it.
- **Cost:** A deploy asks for `@WhenAbsent` in some harmless cases, as when all constructors call one `init()`, or an initializer reads another field.
- **What is left:** Code that gets the instance as an `Object` or an interface, or that uses reflection, is not followed. A new jar in `--app` is not checked. Neither is a field that has ever had a shape without the member's class. `JavaPlacesTest` and `RecordedShapesTest` have expected failures, and the scripts are `operator-limits/deploy-misses-*.js`.
- **Test:** `JavaPlacesTest`, and the scripts `third-fixes/deploy-*.js` and `third-fixes/upgrade-with-the-same-jar-serves-no-objects.js`.

## What was tried before

The first fix had a deploy compare the instructions by which each constructor assigns the field. A tester found that it missed an override in a lambda or in another class's helper, and refused a member that all constructors set alike.

The second, [kept as a patch](../patches/comparing-constructors.patch), followed each variable and field back to the code that it was made from. Another tester found it wrong in both directions again: `requireNonNull(fee)` counted as a change, and `getTags().add(tag)` did not.

That tester also found a fault of both which was worse than the bug. The doubt was part of a type's shape, so the same jar had another shape after the upgrade from 0.4.0. With `--app`, every upgraded host then refused its code, and the cluster served no object at all.

The present doubt at first also counted at a host's start, which [stopped an upgrade again](doubt-stops-an-upgraded-host.md).

The first two tried to be exact. The present rule errs on one side, where the price is an annotation.
