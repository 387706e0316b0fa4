# A call whose failure was caught was still applied

The tester of calls found it.

## How it showed

A caller could not read the result of a charge, caught that, and charged a second card. Both charges were saved.

## Cause

The result is read after the callee's step is on the list, and nothing remembered the exception.

## Fix

A result that cannot be read fails the whole turn, whether or not its code catches that.

## Cost

A turn that caught this and went on now fails, and saves nothing.

## Tests

`TurnOutputTest.aCallerCatchesAResultThatItCannotRead_nothingIsSaved`.
