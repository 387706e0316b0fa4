# A Yjs edit was stored after its room's deletion, and later followers were thrown out

It was found by a tester who reviewed founding, keys and Yjs.

## How it showed

A room was deleted while an author typed. The call that was already out ran after the deletion, so the room held an insertion that rested on text which was gone.
Every later client put it aside for ever. A follower that reconnected offered it back, and was closed with 4403.

## Cause

An update did not say which document it was made for, and [closing the socket](yjs-room-is-deleted-under-its-clients.md) drops only what has not been sent.
And a follower was refused for any insertion in its handshake, although Yjs repeats there all that lies beyond a gap in the document.

## Fix

Each page names the document's *life*, which is the number of the room's last event before the document's first. A socket's edits carry the life that its client was shown, and the room refuses them in a later one.
Large updates [were added later](yjs-socket-misses-its-rooms-deletion.md).

If a follower's handshake inserts anything, the edge asks the room whether it lacks that, and closes the socket only then.

## Cost

A room has one more cell, a page one more member, and the type three more methods: `editIn`, `restoreIn` and `lacks`. An older edge ignores the member, and an older host sends none, so the fix holds once both are upgraded.
If a room moves to an older host during an upgrade, a socket is closed with 1013 at its next edit, and connects again.
A client that edits without ever asking for the document has been shown none, and its edits are not checked. A follower whose handshake has over 750 KiB of insertions is refused without a question.

## Tests

`YjsSocketTest.roomIsDeletedWhileAnEditIsOnItsWay_…` and `documentHasAGap_…` fail without the fix, and so does `checks/defects/yjs-edit-outlives-its-rooms-deletion.js`.
