# A token that may only read could fill the stores' disks

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

`checks/defects/reader-fills-the-stores-disks.js` reads a board of 1 MB 600 times, each time under a new idempotency key. A store's disk grew by 1.3 GB.

## Cause

A client's key counted even for a read, so each result was stored. A keyed read of an unused name also gave that name a home. On a socket, a reader
also left records by calling an unknown method, by sending malformed arguments or an expired key, and by being admitted or refused by `onConnect`.

## Fix

A reader's read ignores its key, and the edge treats it as any unkeyed read when it has to resend a socket's calls. Beyond that, the one place where a
call commits makes no commit for a reader that would hold only a key's record. A reader's call of a method that writes still has its key looked up, so a
writer who retries with a narrower token gets the first result.

Opening a socket used to create its object, so a token whose scope has a `*` could leave a directory entry and a lease for each name that it opened.
Now a room that has only readers creates nothing. If the directory's leader confirms that the name is unused, they are greeted at event 0, and their reads run on empty state as over HTTP.
The lane polls the directory (`UnusedNameWatch`). Once the name is in use it subscribes, and the events that were missed come from storage.

## What is open

A name still gets a home when a reader makes the application's own code need an owner: if the type overrides `onConnect` or `onPresence`, which may write, or if a read calls another object.
Running `onConnect` on empty state first would run it twice whenever it does write, and it is promised to run once. A case of `ReadersSocketTest` that is expected to fail shows this.

Two other ways were weighed, and neither was built. To refuse readers on unused names of such types would break every application whose viewers may come before the first writer.
To run `onConnect` as a trial, which stores nothing unless it writes, would help only with sockets that it refuses. One that it admits can be sent to or closed by the object, and is told to `onPresence`, and all of that needs an owner.
So whoever `onConnect` admits could still store names, and the trial would add a second path for admitting sockets.

Readers on an unused name of any other type see no presence, not even each other's. Only an owner joins the viewers of several edges, and an owner needs a stored lease.
Taking one for every viewer would let a reader fill the disks again, and a view of one lane's viewers alone would be wrong.

## Cost

A reader's repeated read runs again, and may see later state.
A reader on an unused name gets the first event up to half a second late, or later if its lane has over 1,000 such rooms. It sees no presence until the name is in use, since views come from an owner.
A reply has a new field. With a host of d105f5d5, a reader's socket creates the object as before.

## Tests

`RetriedKeysTest.tokenMayOnlyRead_noCallWithAKeyStoresAnything`, which fails without the fix. So does `tokenMayOnlyRead_itsSocketGivesAnUnusedNameNoHome`, and `ReadersSocketTest` follows such a socket further. The script and its control exit with 0.
An independent review read what happens as a writer arrives, found nothing lost, and added the case of the missing presence, which is expected to fail.
