# A large Yjs update lost its own formatting if somebody was watching

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

Offline, an author made a red title blue and wrote 200 kB. After the author had reconnected, the title had no colour
(`checks/defects/yjs-large-edit-loses-its-formatting.js`).

## Cause

The edge cut an update of over 128 KiB into separate edits, with the deletions in the last. A watcher saw the new mark beside the old, deleted the new one as
overridden, and sent that. Then the old one's deletion came.

Reading found two more ways to half an update. Yjs puts aside the insertions of an update that follows a missing one, but applies its deletions. An update
could be saved although the one before it had timed out or been refused. And what a client typed during its handshake was saved before its offline edits.

## Fix

- The parts of a large update are staged where nobody reads them (`StagedUpdates`), and one turn adds them all to the document. Its event says only from which chunk on
  to read, and each socket loads that as one update, in the way that it loads a document. What a dead sender has left is dropped once 500 parts of others have come.
- A socket has one call out at a time, and the first that fails is its last (`YjsUpload`). Small updates that gather meanwhile share the next call. They are still saved if their client has left.
- Updates that come during the handshake are passed over, since the client's answer has them too. A client that sends such updates and does not answer is closed with 1013 after a minute.
  A client that leaves meanwhile [was dealt with later](yjs-edit-during-the-handshake-is-dropped.md).

## Cost

An update that follows another closely waits for that one's commit. The parts of a large one take a round trip each, and each watcher reads it from the owner.

The type has new methods (`stage`, `commit`, `editAll`), new state, and a new kind of event. Old data stays readable. During a rolling upgrade, a new edge closes a socket with 1013
if an old host lacks a method, and the client tries again. An old edge passes the new event on as an empty update, so its clients lack the large edit until they reconnect.

## Tests

In `YjsSocketTest`: `updateIsLarge_…`, `authorsEdgeStallsBetweenTwoParts_…`, `anUpdateIsRefused_…`, `authorTypesBeforeItsOfflineEditsAreSent_…` and
`authorNeverAnswersTheHandshake_…`, which fail on d105f5d5. `largeUpdateEndsInNonsense_…` and `authorLeavesRightAfterABurst_…` guard the fix. The script exits with 0.

An independent review followed failovers, compactions and deletions between `stage` and `commit` by reading, and found only that [edits after a deletion](yjs-room-is-deleted-under-its-clients.md) were stored without what they rest on.
