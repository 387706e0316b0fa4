# A stored guest still became an editor

The tester of the fixes to keys and homes found it. No release has it.

## How it showed

A deploy changed `DEFAULT_ROLE = Roles.named("guest")` to name the editor.

## Cause

An alias that a method fills was not known for one, so its name decided.

## Fix

A constant that has exactly the stored contents goes before the name.

## Cost

None.

## Tests

`ChangedConstantsTest`.
