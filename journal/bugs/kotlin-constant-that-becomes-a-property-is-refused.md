# A Kotlin constant that becomes a property is refused

The tester of added members and stored types found this. A literal 60 became `val ttl: Long = 60`, and the stored `expires` is the time plus `ttl`. Every stored value is refused, though 0.3.0 gave 60.

The new class and the stored bytes are just the same if `ttl` always was a parameter, was given another argument, and only now gains `val`. Then 60 would be [a wrong value](added-members-are-made-from-the-wrong-inputs.md). No reader can tell the two apart, so we keep the refusal, which a migration ends.

We tried to let no `var`, time or random id count against a property's default, since no argument would reproduce those (cc57da77). The tester of that change showed the cost: a parameter that had been given 365 gained `val`, and was read as its default of 30. A silent wrong value is worse than a refusal, so we undid it.

The author now says which of the two it was, with [declared defaults](../declared-defaults.md). `KotlinAndLombokTest` has the test. The script of this name is in `checks/defects/members`.
