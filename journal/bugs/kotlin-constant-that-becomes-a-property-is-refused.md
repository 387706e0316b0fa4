# A Kotlin constant that became a property was refused

The tester of added members and stored types found this. A literal 60 became `val ttl: Long = 60`, and the stored `expires` is the time plus `ttl`. Every stored value was refused, though 0.3.0 gave 60.

An added parameter's default had to reproduce each stored member that is made of it, since the parameter [may always have been there](added-members-are-made-from-the-wrong-inputs.md). But no argument reproduces a time, or a `var` that has changed since.

Such a member no longer counts against the default of a Kotlin property. It is a `var`, or the constructor makes it from a `now()`, `System`'s clocks or `UUID.randomUUID()`. Any other still counts, so a clock that is read in a helper still leads to a refusal.

The cost is that a parameter which always was there, left a trace only in such members, and only now gains `val`, gets its default, as in 0.3.0. The class and the stored bytes are the same in both cases, so no reader can tell them apart.

The test is in `KotlinAndLombokTest`. The script of this name is in `checks/defects/members`.
