# A restored object sent a null event in place of a reset

Found by the tester of the last fixes, once, in a record of 120,078 events under faults. It is open, and no fix has been tried.

## How it showed

During `restore --object`, an open socket got an event whose data was `null`, and no `reset`, while the state went back from 502 entries to 392.

## Cause

It is not known. The event looks like `RestoreRows.NO_EVENT`, which is meant to be deleted before any edge hears of it. 36 restores without latency did not repeat it. Latency to the store, and a kill between the restore's first two steps, have not been tried.

## Tests

None.
