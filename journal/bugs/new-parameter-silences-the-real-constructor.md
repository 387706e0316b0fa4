# A new parameter silenced the real constructor

The tester of added members and stored types found this. Beside `T() { this(1, 0); }`, a constructor gained `discount` and `total = quantity * 100 - discount`. A stored quantity of 5 got a total of 100, which was saved. 0.3.0 did so too.

A constructor lost its say to one without parameters if the member rested on any new parameter. Now it keeps its say if the member is worked out from a former parameter too. The two disagree, so the value is refused. The cost is a migration.

The tester also saw that a secondary constructor of Kotlin's, which has the former parameters and passes the new one's default, had no say, so that the member was 0. It now counts as Java's does.

The tests are `AddedFieldsTest` and `KotlinAndLombokTest`. The script of this name is in `checks/defects/members`.
