# After an upgrade, a rollback erased a stored zero

The tester of the fix to builders' defaults found this. 0.3.0 stored a limit of 0 in a member whose default is 100. After the upgrade a jar without that member replaced the value, and the newer jar then read 100.

0.3.0 ran no constructor that needs arguments, so it read each absent member of such a class as zero, and noted each zero as unset. This release gives an absent member its default, but believed those notes. A plain initializer or Lombok's default has the same effect as a builder's.

A value with an unset member now has an entry in its notes that 0.3.0 never wrote. Without that entry, no member of such a class counts as unset. The older jar reads the value, and its turn fails if it replaces it. A migration's old type still goes by the old notes, since it could otherwise not read the value at all.

## Cost

Two bytes in a value that has an unset member and no number. And a jar that has removed an always empty member from such a class now needs a migration to replace, store or send what 0.3.0 wrote. It cannot know that member's default, so it cannot tell the harmless case from the other.
To carry the member along would not work for code that replaces a value by a changed copy.

Only the reader's class can be looked at. The old notes are still believed if that has a constructor without parameters, or is a Kotlin class whose parameters are all properties, and the writer's class was neither. A later tester found [two more cases](rollback-still-erases-a-stored-zero.md).

The test is in `AddedFieldsTest`. The script of this name is in `checks/defects/members`.
