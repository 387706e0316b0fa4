# A stored subclass of a map changed at every read

It was found by a tester of the clients and values.

## How it showed

A subclass of `HashMap` escaped each text in its `put`. It was stored with `a &amp; b`, and read with `a &amp;amp; b` (`checks/defects/value-is-changed-by-its-own-put.js`). It takes no fault.

## Cause

The reader filled the subclass through its own `put` or `addAll`, and then compared only the size.

## Fix

The reader now empties and fills it through the JDK's own methods, and checks that it holds the very elements that were read (`SubclassFiller`). So what is stored already comes back as it was written too.
If the JDK's method calls one that the subclass overrides, and that changes an element, the value is refused when it is written.

## Cost

A value of that last kind which is stored already is now refused when it is read, where it used to come back changed.
A subclass whose constructor adds elements used to be refused, and is now stored. `ValueCodecTest` demands that of its `Prefilled`, in place of the refusal.

## Tests

`ValuesWithCodeTest.subclassChangesWhatItIsGiven…` and `theJdksOwnMethodCallsTheSubclass…` fail without the fix, and the script exits with 0.

Another tester found that the first fix refused a queue which interns its strings, and took too long over a large `CopyOnWriteArrayList`. Both are mended. `subclassChangesNothing…` has the first, and `subclassCopiesItself…` bounds what the second allocates. Each fails without its fix.
