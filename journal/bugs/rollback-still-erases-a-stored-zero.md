# A rollback still erases a zero that 0.3.0 stored

The tester of [the first fix](upgrade-lets-a-rollback-erase-a-stored-zero.md) found two more kinds of class in which 0.3.0 noted a zero as unset, though this release does not give it back. An older jar dropped that zero.

The first has a builder with a default, and a constructor without parameters. The newer jar then refused the value. Now 0.3.0's notes are not believed in a class with a nested builder either, so the older jar's turn fails and the zero stays. The first fix's cost now applies to those classes too.

## What was left

The older jar sees only its own class, and 0.3.0's notes say nothing of the writer's.

- A Kotlin class gains a property without a default, and a secondary constructor that passes 100 for it. The dropped zero is read as 100. The older class looks like any other Kotlin class. To doubt them all would break every rollback over a null that 0.3.0's manual allows.
- A class gains its builder together with the member. The zero is dropped, and the newer jar refuses the value until a migration gives it one. To read zero there would also read zero for values that should have the builder's default.

With [declared defaults](../declared-defaults.md), 0.3.0's notes are believed only in a Java record, which closes both. `AddedFieldsTest` and `KotlinAndLombokTest` have the tests. The script of this name is in `checks/defects/members`.
