# A constructor's interval failed every async read

**Found by** a tester, with `kept/constructors-interval-fails-every-async-read`.

**Cause.** The turn that constructs a kept instance may await the constructor's timers, so they run within it. An interval that ticked there was handed to the host again, which a read may not do. The failure ended the instance, so each repeat failed alike.

**Fix.** A timer counts as the constructor's if anything that the constructor has started sets it in that first turn. A first fix had spared only intervals. A second tester then showed `kept/constructor-that-loads-wasm-fails-every-read`, which the wait for WebAssembly had brought.

**What is open.** A constructor's timer that *writes* still fails an async read within which it falls due. Any other call starts the instance. Running such timers only once the turn is stuck would break a method that polls for their result.

**Test.** `module-timers.test.ts`. The interval and the chain were seen to fail, and the timer that writes is expected to.
