# A Kotlin constant that becomes a property is refused (open)

The tester of added members and stored types found this. A literal 60 became `val ttl: Long = 60`, and the stored `expires` is the time plus `ttl`. Every stored value is refused, though 0.3.0 gave 60.

The new class and the stored bytes are just the same if `ttl` always was a parameter, was given another argument, and only now gains `val`. Then 60 would be [a wrong value](added-members-are-made-from-the-wrong-inputs.md). No reader can tell the two apart, so we keep the refusal, which a migration ends.

`KotlinAndLombokTest` has the expected failure. The script of this name is in `checks/defects/members`.
