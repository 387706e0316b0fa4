# `onConnect` ran twice for a reader's socket

It was found by a tester of the clients. [The fix that keeps readers from filling the stores](reader-fills-the-stores-disks.md) had caused it.

## How it showed

A type's `onConnect` stored nothing, and told another socket who had come in. Sockets with a token that may only read connected while a link was reset now and then, and some were announced twice (`checks/defects/readers-socket-is-admitted-twice.js`).

## Cause

A reader's turn that had written nothing left no record of its key. So the hook ran again when the edge sent its call again.

## Fix

Such a turn now leaves a record if it has sent to a socket or closed one, or may have changed another object. Otherwise nothing in the cluster can tell that it ran twice.

## Cost

On a type whose `onConnect` does one of those things, each socket of a reader leaves a key's record for the length of the key window.

## Tests

`ReadersAdmissionTest` fails without the fix, and the script exits with 0.
