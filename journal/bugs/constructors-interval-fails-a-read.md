# A constructor's interval failed every async read

**Found by** a tester, with `kept/constructors-interval-fails-every-async-read`.

**Cause.** The turn that constructs a kept instance may await the constructor's timers, so they run within it. An interval that ticked there was handed to the host again, which a read may not do. The failure ended the instance, so each repeat failed alike.

**Fix.** Such an interval is not handed over again, since the host has it.

**What is open.** A constructor's timer that writes, or sets another timer, still fails an async read within which it falls due. Any other call starts the instance. Running such timers only once the turn is stuck would break a method that polls for their result.

**Test.** `module-timers.test.ts` has both cases. The first was seen to fail, and the second is expected to.
