# A later call's event hid a callee's deletion from its subscribers

- **Found by** the tester of the fixes to calls.
- **How it showed:** A turn called `list.wipe()`, which deletes without an event, and then `list.add("new")`, which emits. Neither a live nor a resuming subscriber got a `reset`, so both kept the deleted items.
- **Cause:** `Turn.numberSilentDeletion` ran only at the commit, on the merged steps, and took the later call's event for the deletion's own.
- **Fix:** `Participant.addStep` numbers a silent deletion when its call ends.
- **Cost:** The later events' numbers are higher by one, as when two turns make the calls. No format changes.
- **Test:** `TurnOutputTest.oneCallDeletesSilentlyAndTheNextEmits_aSubscriberIsReset`
