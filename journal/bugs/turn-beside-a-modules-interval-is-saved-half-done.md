# A turn beside a module's interval was saved half done

- **Found by** a tester, by reading.
- **How it showed:** A module called `setInterval` as it loaded. A kept instance's method started `crypto.subtle` without awaiting it. Only the writes before that work were saved, and a later call failed.
- **Cause:** A turn knows that its work is done when Node's loop is empty, which it never was.
- **Fix:** While a turn that has returned waits, such intervals do not keep the loop going. They still tick.
- **Left:** The same still happens if a module keeps the loop going in another way, as with an open socket, a long `setTimeout` or `node:timers`. That is by reading, and has no test.
- **Test:** `module-timers.test.ts`.
