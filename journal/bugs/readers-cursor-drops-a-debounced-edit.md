# A reader's cursor dropped a writer's debounced edit

- **Found by** a tester, in the fix that keeps a reader from writing through a timer. It was in no release.
- **How it showed:** A kept room saved its edits once it had been quiet for a second. After a writer's edit, a reader moved its cursor four times. The last timer failed for writing, every socket closed, and the edit was gone.
- **Cause:** A reader's timer that was set beside one that carried an edit could write, but did not count as carrying it. So the right lasted for one message, unless each message cleared the old timer before it set the new one.
- **Fix:** Such a timer carries the edit on. All timers of one turn share their right, so the order of setting and clearing does not matter.
- **Cost:** A reader who sets a timer while a writer's waits can keep that right for as long as its own timers overlap. It could already do so by replacing them.
- **Tests:** `InstanceTimersTest`, and `checks/defects/fixes/readers-cursor-drops-a-writers-debounced-edit.js`.
