# After a Yjs room was deleted, clients got parts of documents and of updates

## How it showed

In an independent review of the fixes for large documents, in two ways:

- A room was deleted and written again while a visitor's pages were being read. The visitor was told that it was in sync, with the new document and two thirds of the deleted one.
- An author stayed connected through a deletion, and went on typing. Its edits were stored, but rested on text that was gone. So a new visitor put their insertions aside for ever, and nobody was told.

## Cause

An edge did not learn that an object had been deleted, and its Yjs sockets went on as if the document were the same.

## Fix

An owner tells its subscribers of a deletion, in order with its events and before any later reply. An edge that misses this learns it when it subscribes again. It closes the room's Yjs sockets
with 4404, and drops their unsaved updates. After that code a client does not connect again by itself, which would undo the deletion. Other sockets notice nothing.

## Cost

Yjs sockets no longer stay open through a deletion. `Events` has a new field, and may come without data. An older edge ignores both, and an older host sends neither, so the fix holds once both are upgraded.

## Tests

`YjsSocketTest.roomIsDeleted_…` and `roomIsDeletedAndWrittenAgainBetweenTwoPages_…`, which fail without the fix.
