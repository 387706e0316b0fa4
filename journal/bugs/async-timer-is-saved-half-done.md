# An async timer was saved half done

- **Found by** a tester.
- **How it showed:** A callback emptied a cell, awaited a hash and then filled a map. Three of nine texts were in neither.
- **Cause:** The turn ended at the callback's first `await`.
- **Fix:** A kept instance's turn that has started work in Node's thread pool lasts until the event loop is empty. If a module keeps that loop going, it waits for the timers' callbacks. Always awaiting the callback was ruled out, since one that loops over a pause would never end.
- **Cost:** Such a turn lasts as long as its work. A project has to be built again.
- **Test:** `kept-instances.test.ts`.
