# A Yjs follower was thrown out for loading its own cache of the room

It was found by a tester who tried to break the fixes for deleted Yjs rooms.

## How it showed

A client whose token only reads applied its cached copy of the document just after its socket had opened. It was closed with 4403, although it held only what the room had sent it.

## Cause

Yjs sends such a copy as an ordinary update. The edge [asked the room](yjs-edit-outlives-its-rooms-deletion.md) only about a handshake's answer, and refused any other insertion at once.

## Fix

A follower's update during the handshake is ignored, because the answer brings whatever of it the room lacks, and is checked. The room is asked about an update that comes before the handshake.
After the handshake the client has the whole document, so a cache adds nothing to it, and an insertion is still refused at once.

## Cost

A follower that edits during the handshake is refused only when it answers, and never if it does not. Nothing that it sends is saved in either case.
A follower that sends over 750 KiB of insertions before it begins the handshake is still refused without a question.

## Tests

`YjsSocketTest.followerLoadsItsCacheBeforeItAnswers_…` fails without the fix, and so does `checks/defects/yjs-follower-with-a-cache-is-thrown-out.js`.
