# Cold code stays cold on small nodes

**Found by** a tester, with the check from outside on two cores a region.

**How it showed.** Writes waited 11 to 36 s in a rolling restart. For over a minute a turn cost four to ten times as much as on a warm host.

**Cause.** Hot methods record a profile until the optimising compiler takes them. On full cores that compiler ran for 0.6 s in 60, so they went on recording, which kept the cores full.

**Fix.** A node with one or two cores uses only the quick compiler. With three or four, a method begins its profile only when the optimiser has nothing queued. [The design](../cold-code.md) has the trials, and what is left.

**Cost.** On one or two cores a warm request takes about 1.45 times the CPU, for good.

**Test.** `CompilerChoiceTest` shows which options a node gets. Only the check from outside shows the waits.
