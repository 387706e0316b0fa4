# A builder's default was lost in a constructor that tidies its arguments

The tester of [the second fix to builders' defaults](builders-default-is-read-as-zero.md) found this. A builder gained `int limit = 100`, and the constructor kept `Math.max(1, limit)`. Stored values were read with a limit of 1.

The constructor was given a made-up zero, and the value was refused only if the result was zero too. It is now refused, whatever the result, if a builder has a default for the member and a constructor that has a say would need a made-up argument for it.

The cost is a migration, even where the constructor would have turned the zero into the same default.

The test is in `AddedFieldsTest`. The script of this name is in `checks/defects/members`.
