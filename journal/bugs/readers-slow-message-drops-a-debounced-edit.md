# A reader's slow message dropped a writer's debounced edit

- **Found by** a tester, by reading.
- **How it showed:** A kept TypeScript room saved its edits from a timer that every message set again. A reader's `async onText` did so, and then awaited something for longer than the delay. The instance ended, all sockets closed with 1012, and the edit that all had seen was not saved.
- **Cause:** While a turn awaits, its timers run within it, so that it can await a pause. A reader's turn may not write.
- **Fix:** The host tells the worker that a turn is a reader's. There, a timer with the same code and delay as one that an earlier turn has left is postponed, and gets a turn of its own. If the turn has nothing else to wait for, or after 2 s, it runs within the turn after all.
- **A bug of that fix:** A second tester showed that a module's interval hid such a wait, so each of a reader's pauses took the whole 2 s, and three ended the process. Modules' timers are now set aside while one is postponed (`fixes/readers-pause-takes-two-seconds-and-ends-the-room`). Equal timers also ran in reverse, and now keep their order. To compare callbacks by their text is a guess, and both bugs came of it. A third tester found that a reader's pause waited for its message's other timers, since all pauses look alike. A callback without a text of its own is now like no other.
- **Not chosen:** To let the turn write once such a timer has run. A reader's own `await` of a pause would then have gained that right.
- **Test:** `instance-timers.test.ts`, and `checks/defects/fixes/readers-slow-message-drops-a-debounced-edit.js`.

## What is open

The timer still runs within the reader's turn if its code or delay differs from that of every waiting timer, if its callback is a bound function or a promise's `resolve`, or if the turn awaits a module's timer or goes on for 2 s after it is due. `instance-timers.test.ts` has an expected failure for the first.
