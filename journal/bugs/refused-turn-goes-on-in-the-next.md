# A refused turn's work was saved by the next turn

**Found by** a tester, with `kept/rejected-call-of-a-kept-instance-is-saved-by-the-next`. A kept instance awaited two branches. One threw `Rejected` while the other hashed. The client got 409 with `applied: "no"`, and nine of ten such calls were saved all the same.

**Cause.** Only a turn that succeeded waited for its work. A rejection that has written nothing keeps its instance, so the other branch went on in the instance's next turn.

**Fix.** A kept instance's rejection also waits for the turn's work. If that work writes, the turn has written before it was refused, and the instance ends as usual.

**Cost.** The refusal comes when the other work is done.

**Test.** `module-timers.test.ts`, "no later turn saves the work of a refused one", which was seen to fail.
