# An effect that d105f5d5 had saved with a subclass waited for good

Who found it was not recorded.

## How it showed

By reading. Version d105f5d5 saved an effect whose member held a subclass as plain JSON, and [ran it with the parent class](effect-runs-with-other-input.md). After the upgrade such an effect was unreadable, and never ran.

## Cause

The JSON has the subclass's members, which the declared class has no place for, but not its name.

## Fix

If an effect's JSON does not fit, the host looks in its jars for a subclass that would be written in exactly that way, and runs the effect with it (`UnnamedSubclasses`).
If two unrelated subclasses fit, the stored bytes are the same for both, and either choice may be wrong. That effect waits for a jar that has only one of them.

## Cost

The first such effect makes its host read all classes of its jars once more.

## Tests

`OutgoingValuesTest.olderVersionSavedASubclass...` and `ApplicationTest.olderVersionSavedAnEffect...`, which fail without the fix.
An independent review read the search and found no fault.
