# A turn that hashed failed beside a timer's async loop

- **Found by** a tester, with `checks/defects/fixes/turn-that-hashes-fails-beside-a-timers-async-loop.js`.
- **How it showed:** An async method of a kept instance awaited `crypto.subtle` and left a timer. It got 500, and the instance ended. No release had this.
- **Cause:** The timer was still armed in Node, whose loop then looked busy. For that case the turn waited for all of the instance's async callbacks, even those of other turns.
- **Fix:** A method's timers are disarmed when it returns. If a module keeps Node's loop going, only a timer's turn waits, until a callback ends or sets a timer.
- **Again:** A further tester showed that a plain callback's turn still waited for another timer's async loop, if a module had an interval. Only an async callback's own turn waits now.
- **Tests:** `kept-instances.test.ts` and `module-timers.test.ts`.
