# A stored value changed with its constant

The testers of the record and of the upgrade found it, in the first fix of [stored constants](stored-constant-is-none-after-a-member-is-added.md). No release has it.

## How it showed

A paid fee of 500 read as 900 after a deploy had raised its constant. A stored guest read as an editor after the alias `DEFAULT_ROLE` had moved. A constant that is computed at start changed in a failover. And a member that one class had gained was ignored in another.

## Cause

The name decided for every class without `equals`, and added members were told by their bare names.

## Fix

Stored contents stay, unless the class is used like an enum and the name is no alias. Added members are told by their class too.

## Cost

None.

## Tests

`ChangedConstantsTest`.
