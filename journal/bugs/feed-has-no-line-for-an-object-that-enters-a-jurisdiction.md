# The feed says when an object enters a jurisdiction

A tester found this, and it was a known issue.

## How it showed

A copy that followed the feed outside kept the last state of an object that `jurisdiction add` had brought inside.

## Cause

Such an object leaves by a move, which is no commit, and the feed had lines only for commits.

## Fix

The archive has the forwarding record that a move leaves. If that points to a jurisdiction's shard, the feed gives a line that deletes the object. The record has no sequence, and the name never comes back, so the line has the highest possible one. That needs no new format, and so holds for earlier archives too.

## Cost

A copy that holds the objects of both sides must skip a line with `jurisdiction`.

## Tests

`ArchivePlacesTest` follows the feed across the move.
