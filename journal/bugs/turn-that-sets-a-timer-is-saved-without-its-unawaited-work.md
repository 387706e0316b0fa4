# A turn that set a timer was saved without the work that it had not awaited

- **Found by** a tester, with `checks/defects/fixes/turn-that-sets-a-timer-is-saved-without-its-unawaited-work.js`.
- **How it showed:** An async method of a kept instance set a timer and started `crypto.subtle`. Only the writes before that work were saved.
- **Cause:** The timer was still armed in Node, so the turn could not wait for Node's loop to empty.
- **Fix:** A method's timers are disarmed when it returns.
- **Test:** `kept-instances.test.ts`.
