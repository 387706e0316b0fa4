# An editor's change was in the document before `onClientCall` ran

- **Found by** a tester. A reader of the code saw that a large update's parts passed no hook at all.
- **How it showed:** One edit lifted a lock that lay in the document, and rewrote the text.
- **Cause:** `RoomInstance.run` served the document first, to learn whether the call changed anything, and then ran both hooks.
- **Fix:** In a room with `onClientCall` the document first only says whether the call has news. It gets the call between that hook and `onEdit`, in the same run. A part with news passes `onClientCall` too, and any other part is stored empty.
- **Tried:** A run of its own for the hook. In TypeScript the second run may get another process, and would lose what the hook has left in a field.
- **Cost:** Such a room parses each edit twice, and in TypeScript asks the host once more.
- **Test:** `YjsRoomTest` and `yjs-room.test.ts`.

## The first fix dropped edits

A bundle has its own worker, and that of 0.4.0 never asks for the waiting edit, which was then confirmed and not saved. A second reader found that before any release. A bundle now says that it can, and any other keeps the earlier order. An edit that nobody has taken fails its turn. `EarlierBundleTest` runs a bundle of 0.4.0.
