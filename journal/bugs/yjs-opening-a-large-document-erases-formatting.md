# Merely opening a large Yjs document erased its formatting for everybody

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

A bold title was retyped in a document of 1.5 MB. After a visitor had opened it, the title was plain, for good
(`checks/defects/yjs-opening-a-large-document-erases-formatting.js`).

## Cause

Each page had all of the document's deletions, but only some of its text. Between two pages the visitor saw two format marks with nothing alive between
them. Yjs deletes such marks as a local edit, and y-websocket sent that edit to be saved.

## Fix

A document reaches a client as one update. See [the bug with the same cause](yjs-large-document-opens-nearly-empty.md). Formatting that was erased before this fix is not brought back.

## Cost

See there.

## Tests

The same tests, which fail on d105f5d5. The script exits with 0.
