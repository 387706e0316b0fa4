# A Yjs edit that was sent during the handshake was dropped silently if its editor then closed

A tester found it with the unmodified y-websocket client.

## How it showed

A provider said `connected`. Its client inserted "hello" and destroyed the provider. The edge confirmed the close as normal, and the room never got the edit
(`checks/defects/yjs-edit-during-the-handshake-is-dropped.js`).

## Cause

The edge [passed over every update that came during the handshake](yjs-large-edit-loses-its-formatting.md#fix), because such an update may follow offline edits, and the client's answer
brings both. A client that closes never answers.

And the edge confirmed a close at once, whatever was still unsaved. So it also looked normal when an update from after the handshake was then refused.

## Fix

- A client whose first state vector is empty has made no edit offline, so its updates are saved as they come. Such an update may be a cached copy of the room. So it is stored only if it is news,
  and only in the document's present [life](yjs-edit-outlives-its-rooms-deletion.md#fix). If no page has named the life yet, the edge asks the room.
- The updates of any other client are still passed over until it answers. A check for gaps would not make it safe to save them: an offline deletion leaves no gap, and
  a watcher that sees a new format mark without the deletion of the old one may delete the new one.
- A client's close is answered only once its updates are saved. If one is refused, the close has that refusal's code. If one was passed over, or the edge had begun to send the client away, it is 1013.

The edge holds nothing new: these updates wait in the socket's upload, which is counted toward its memory and can be shed.

## Cost

A close waits for the socket's unsaved updates. A new client's updates during the handshake take a call each.

The type has one more method, `life`. An older host lacks it, and the update is then saved without a life.

A client with content of its own that closes before `sync` is told with 1013, but its edits reach the room only if it connects again. That is also true of its offline edits.

## Bugs of the fix

A second tester had a new client make 10,000 edits during the handshake, wait for `sync` and close. Each edit took a call, the answer waited behind them, and the client's library gave up after 30 s with 2,812 saved
(`checks/defects/yjs-burst-during-the-handshake-is-saved-slowly.js`). Now only the first 16 are saved as they come, and the rest are left to the answer. `newAuthorMakesThousandsOfEdits…` fails without that.

That tester also found that a cached copy of the room with one new letter was stored whole at each visit (`yjs-cache-is-stored-again-and-again`), so an update of over 4 KiB is left to the answer too.
An older host's refusal of `life` lost the edit (`upgrade-loses-a-yjs-edit-from-the-handshake`), and a client that closed with offline edits and had typed nothing more got a normal close.
And a socket that was reset just before its close was decoded never left its room, since the close replaced that step (`yjs-socket-that-is-reset-stays-in-its-room`). Each of these now has a case in `YjsSocketTest`.

## Tests

In `YjsSocketTest`, these fail without the fix: `newAuthorEditsDuringTheHandshakeAnd…`, `authorWithOfflineEditsCloses…` and `authorClosesAndItsLastUpdateIsRefused_…`.
`newAuthorsAnswerRepeatsItsEdit_…`, `roomIsDeletedWhileANewAuthorsCacheIsOnItsWay_…` and `newFollowerEdits…` guard the fix. The script exits with 0.

The authors in `authorTypesBeforeItsOfflineEditsAreSent_…` and `authorNeverAnswersTheHandshake_…` announced an empty document. They now announce ten offline letters, as Yjs would. What the tests assert is unchanged.
