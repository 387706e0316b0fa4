# A stored guest still became an editor

The tester of the fixes to keys and homes found it. No release has it.

## How it showed

A deploy changed `DEFAULT_ROLE = Roles.named("guest")` to name the editor.

## Cause

An alias that a method fills was not known for one, so its name decided.

## Fix

The name decides only for a field that is given a new instance, and otherwise the contents do. Letting the contents always win was tried first, and the tester of the fixes to SQL showed that a stored `PRO` then became `BASIC` when prices rose (`stored-pro-becomes-basic-when-prices-rise`).

## Cost

None.

## Tests

`ChangedConstantsTest`.
