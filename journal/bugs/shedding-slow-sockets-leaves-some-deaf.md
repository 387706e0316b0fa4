# Shedding slow sockets overflowed the stack, and left some deaf

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

Thousands of sockets stalled until the edge's budget was full. Its log had a `StackOverflowError`, and some sockets stayed open but never got another event.

## Cause

A socket that was shed first flushed what it was owed. That asked for room, which shed the next socket, and so on. Those at the bottom of the stack were marked as closing, and never closed.

## Fix

`Holdings` sheds nobody while it is shedding, and giving memory back never sheds. A socket that is shed drops what it is owed, and is closed at once, without waiting for TLS. Every close now has a timer, also the answer to a client's own close frame.

## Cost

None. The client resumes with `after`, as before.

## Tests

`SheddingTest` fails without the fix. `checks/defects/shedding-slow-sockets-leaves-some-deaf.js` passes on the fixed code.
