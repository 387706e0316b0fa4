# An operator could not delete an object whose type the jar had dropped

It was found by a tester of the operator's tools.

## How it showed

After a change of jar the object was still listed, and its state could be read, but `DELETE` got 404 `unknown_type` (`checks/defects/object-of-a-dropped-type-cannot-be-deleted.js`).

## Cause

A host refused every call to an unknown type before it looked at the method.

## Fix

It lets an operator's deletion through, and the ending of a quarantine. Neither runs any of the type's code.

## Cost

A deletion under a mistyped type is now answered with 200, as one under a mistyped name always was.

## Tests

`LifeCycleTest.jarHasDroppedTheType…` fails without the fix, and the script exits with 0.
