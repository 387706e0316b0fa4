# A Yjs socket that missed the notice of a deletion brought the document back

A reviewer suspected the first case from reading. The tests for it found the others.

## How it showed

An edge can get an owner's replies without the [notice of a deletion](yjs-room-is-deleted-under-its-clients.md) that came before them. For instance, an overloaded host ends a subscription, and still answers the calls that it has taken.
The edge learns of the deletion when it has subscribed again. Until then:

- An edit was refused, but its socket was closed with 1013. So its client connected again, and uploaded the deleted document.
- A large update whose first part came after the deletion was saved into the empty room, although it rested on text that was gone.
- A visitor got pages of both documents, joined into one.

## Cause

The room used one code, `start_again`, both for a deletion and for a staged update that it had given up. Large updates and pages were not checked against the document's [life](yjs-edit-outlives-its-rooms-deletion.md#fix).
And a document that began with a large update had life 0, whatever had been deleted before. Staging had started a compaction, after which the room no longer counted as empty.

## Fix

A refusal for a deletion has the code `deleted`, and closes the socket with 4404. So does a page of a later life than the socket's first.
The parts and the commit of a large update carry the life, and staging records it.

## Cost

The type has two more methods, `stageIn` and `commitIn`, and one more code. If a room moves to an older host during an upgrade, a socket is closed with 1013 at its next large update, and connects again.

## Tests

The five cases of `YjsSocketTest.noticeOfADeletion…` fail without the fix. They drop the notice; no script has provoked that in a real cluster.
