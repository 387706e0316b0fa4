# A kept turn was saved before its WebAssembly or gzip was done

**Found by** a tester, with `kept/kept-turn-is-saved-before-its-wasm-or-gzip-is-done`. A turn emptied a cell, awaited such work, and filled another. Only the first half was saved.

**Cause.** A turn waits for Node's loop to empty only if an async hook has seen work start. The engine's compiler and a write to an existing stream of zlib create no resource. An earlier fix had covered only the callbacks of async timers.

**Fix.** `unreported-work.ts` counts those two kinds of work, and the special case for callbacks is gone. Any timer of a module is now set aside while a turn waits, where only the global `setInterval` was. A second tester showed two gaps in that: timers of `node:timers` went unnoticed while the modules loaded, and a callback that awaited a lock hung because they were set aside too late. Both are mended, and are in the same test.

Waiting for an empty loop in every turn would need no list. It was not tried, since Node then also waits for the optimiser's threads.

**What is open.** A module that keeps a socket or a worker thread open keeps the loop going. The turn is then saved without work that it has not awaited.

**Test.** `module-timers.test.ts`, "a turn lasts until its gzip is done" and its twin, which were seen to fail.
