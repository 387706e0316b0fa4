# A stored constant equalled no constant after a member was added

## How it showed

The tester of SQL found it. After a deploy, `Standing.BANNED` came back as a copy, and a banned member was no longer banned.

## Cause

`Singletons.restore` returned the named constant only if all its members equalled those of the copy.

## Fix

If the class has no `equals`, the name decides. If it has one, the members that were stored must be equal, since a changed price is another value. A class that has only constants refuses one that is gone, as an enum does.

## Cost

None.

## Tests

`ChangedConstantsTest`.
