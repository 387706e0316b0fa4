# Another's timer failed the running turn

**Found by** a tester, with `kept/modules-interval-fails-innocent-turns` and `kept/leftover-of-one-object-fails-anothers-turn`. Calls failed for good with "has left a timer running", although they had set none.

**Cause.** Every timer that was created while a turn ran counted as that turn's, also one that a module's interval set, or what an ended turn had left behind.

**Fix.** A timer belongs to the code that sets it. A module's just runs. One of an ended turn that is still waiting has its process replaced after the running turn, which is not failed.

**Test.** The last two of `module-timers.test.ts`, which were seen to fail.
