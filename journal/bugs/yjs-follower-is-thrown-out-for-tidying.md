# A Yjs follower that had made no edit was thrown out for good

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

Two editors made the same words bold at once. A client whose token only reads was closed with 4403, after which y-websocket does not reconnect
(`checks/defects/yjs-follower-is-thrown-out-for-tidying.js`).

## Cause

Yjs in every client deletes spare format marks, and sends that as an update. The edge forgave a reader's deletions only in the handshake.

## Fix

The edge ignores a reader's update that inserts nothing.

## Cost

A reader's own deletions cannot be told from tidying, so they are ignored without a word too. `docs/yjs.md` says so.

## Tests

`YjsSocketTest.followerTidies_itGoesOnFollowingAndChangesNothing`, which fails on d105f5d5. The script exits with 0.
