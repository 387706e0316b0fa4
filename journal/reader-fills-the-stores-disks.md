# A token that may only read could fill the stores' disks

## How it showed

`checks/defects/reader-fills-the-stores-disks.js` reads a board of 1 MB 600 times, each time under a new idempotency key. A store's disk grew by 1.3 GB.

## Cause

A client's key counted even for a read, so each result was stored. A keyed read of an unused name also gave that name a home. On a socket, a reader
also left records by calling an unknown method, by sending malformed arguments or an expired key, and by being admitted or refused by `onConnect`.

## Fix

A reader's read ignores its key, and the edge treats it as any unkeyed read when it has to resend a socket's calls. Beyond that, the one place where a
call commits makes no commit for a reader that would hold only a key's record. A reader's call of a method that writes still has its key looked up, so a
writer who retries with a narrower token gets the first result.

Opening a socket still creates its object, and runs the application's `onConnect` and `onPresence`, which may write. So a token whose scope has a `*` can leave a
directory entry and a lease for each name that it opens. A read that calls another object does the same. That is still open, and a case of `RetriedKeysTest` that is expected to fail shows it.
A socket needs an owner for its presence, its admission and its later events, and refusing it would keep a viewer out of every room that nobody has written yet.

## Cost

A reader's repeated read runs again, and may see later state.

## Tests

`RetriedKeysTest.tokenMayOnlyRead_noCallWithAKeyStoresAnything`, which fails without the fix. The script and its control exit with 0.
