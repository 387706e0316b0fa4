# A timer that awaited WebAssembly was saved by half

- **Found by** a tester, in the fix of async timers. 0.4.0 has it too.
- **How it showed:** An async callback wrote, awaited `WebAssembly.compile`, and wrote again. Only the first write was saved, and a later read got 500.
- **Cause:** A turn waited only for work that Node reports, and the engine compiles by itself.
- **Fix:** The turn of an async callback that has neither ended nor set a timer lasts until Node's loop is idle.
- **Left:** A method's turn still does not wait for such work unless it awaits it.
- **Test:** `module-timers.test.ts`.
