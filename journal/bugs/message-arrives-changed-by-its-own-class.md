# A message's argument was changed on its way by its own class

It was found by a tester of the clients and values.

## How it showed

A password that its setter hashes arrived hashed twice, and a number that its getter masks arrived masked. So it went with a record whose constructor escapes, an enum whose constants share a label, and a `PriorityQueue` that was declared as a `Queue`
(`checks/defects/message-arrives-changed-by-its-own-class.js`). The receiver stored what had arrived. The arguments and results of calls did the same, and none of this takes a fault.

## Cause

The sender read a copy back only if it had seen a subclass or a comparator, and then looked only for those.

## Fix

The sender now reads a copy back of any value that has more than scalars and containers, and compares the two by their fields (`SentContents`). If they differ, its turn fails.
Null counts as the same as an empty text or container, since many getters give one for the other. A class with Jackson's annotations is taken to mean what its JSON says, and so is a place of type `Object` or `Json`.

An effect's result and an event are given to their readers as `Json`, and a client asks for JSON. Those show what the getters return, as the documents say.

## Cost

Such an argument or result is written and read once more by its sender. A turn that used to send a value which arrived changed now fails.

## Tests

`ValuesWithCodeTest.valueWouldArriveChanged…` fails without the fix, and the script exits with 0.

Another tester found that the first comparison passed over arrays of primitives and a user's own collections, and called `equals` with a string (`checks/defects/comparison-of-a-sent-copy-errs.js`). Those are mended, and are cases of the same test.
