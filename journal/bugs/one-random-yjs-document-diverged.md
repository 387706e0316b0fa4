# One random Yjs document ended with an author and a visitor differing

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

Once, in a run of random formatted edits against d105f5d5. The run was not kept.

## Cause

Most likely [the pages that Yjs put aside](yjs-large-document-opens-nearly-empty.md): an author who returns from an offline spell was sent pages just as a visitor was. This cannot be proved without that run.

We ran `yjs-authors.js` against d105f5d5 on six documents of 4 MB, with its checks turned into a report. In three the last visitor differed from the authors, and each of these visitors had structs put aside. No client
without such structs differed from the others. In three documents all clients had lost formatting that the authors had meant. We did not see an author differ.

## Fix

That of the pages.

## Cost

None.

## Tests

`yjs-authors.js` demands after every update that no client has anything put aside, and at the end that all agree. It has not failed on the fixed code.
