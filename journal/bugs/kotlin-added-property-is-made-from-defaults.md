# A property that was added to a Kotlin class was worked out from the wrong arguments

- **Found by** the tester of the fixes to calls.
- **How it showed:** A new jar added `val area = w * h` to `class Plot(var owner: String, w: Int = 1, h: Int = 1)`. A stored plot of 3 by 4 was read with an area of 1, and the next write saved that.
- **Cause:** `KotlinDefaults` let a parameter take its default if no stored member stood for it, and compared only the members that it had passed in. A class whose parameters all have defaults fell back on those with no check. One member could also be given to two parameters.
- **Fix:** The value is refused if a stored member that is made from parameters differs from what the defaults give, and an absent member may depend on a parameter. `Initializers` reads both from the constructor's code. A member that fits two parameters is given to neither.
- **Not chosen:** To refuse at any difference is simpler, but would also refuse an added `val tax = 7`, which is read rightly.
- **Cost:** Such a value needs a migration. The check does not tell one parameter from another, so it may refuse a value that could be read, such as one whose `var` began as a parameter and has changed since.
- **What that left open:** A method that `init` calls was not read, and `val width = width * 3` was tripled twice. `KotlinDefaults` has therefore been [replaced](added-field-is-read-as-zero.md), and the tests are named there.

The reading of constructors has since been replaced by [declared defaults](../declared-defaults.md).
