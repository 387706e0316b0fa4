# A stored constant equalled no constant after a member was added

## How it showed

The tester of SQL found it. After a deploy, `Standing.BANNED` came back as a copy, and a banned member was no longer banned.

## Cause

`Singletons.restore` returned the named constant only if all its members equalled those of the copy.

## Fix

Only the members that were stored are compared. In a class that is used like an enum the name decides, and a constant that is gone is refused. A value that was stored under an alias is found by its contents once the alias points elsewhere.

The first fix let the name decide in every class without `equals`, and [changed stored values](stored-value-changes-with-its-constant.md).

## Cost

A class that is used like an enum can no longer read a constant that has been removed.

## Tests

`ChangedConstantsTest`.
