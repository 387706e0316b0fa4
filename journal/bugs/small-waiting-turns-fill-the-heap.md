# Very many small waiting turns fill the heap

**Open.** A tester had 40,000 objects each get a message whose turn called one object. Their host's heap of 256 MB stayed about 90% full, as under 0.4.0. Unrelated writes waited over 10 s only on crowded cores, where they did so without the calls too.

**Cause.** The budget for turns that wait counts their arguments and answers, and not the turn itself.

**What to try.** Charge each turn what it takes when it is empty, which has to be measured. Nobody has tried that.

**Test.** `CallingTurnsTest` is expected to fail.
