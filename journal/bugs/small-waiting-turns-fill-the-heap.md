# Very many small waiting turns fill the heap

**Open.** A tester found it, with `limits/small-waiting-turns-fill-the-heap`. 40,000 objects each got a message whose turn called one object. Their host's heap of 256 MB filled, and an unrelated object took no write for over 20 s.

**Cause.** The budget for turns that wait counts their arguments and answers, and not the turn itself.

**What to try.** Charge each turn what it takes when it is empty, which has to be measured. Nobody has tried that.

**Test.** `CallingTurnsTest` is expected to fail.
