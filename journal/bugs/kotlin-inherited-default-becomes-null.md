# An inherited default of Kotlin's became null

- **Found by** the tester of the clients and connectors. That script was not kept, so the case was made again from its description.
- **How it showed:** A property that a superclass sets was null in a stored value that lacked it, and was saved so. An absent argument of an overriding method was null too, although the interface gave it a default.
- **Cause:** The property has the cause of [an added one](kotlin-added-property-loses-its-default.md). For the argument, `KotlinParameters` looked for the function with the defaults only in the class of the override, where Kotlin never puts it.
- **Fix:** It looks at each function that the method overrides, generic ones and those of interfaces too.
- **Cost:** None. Inherited properties in JSON were tried too, and were right.
- **Test:** `KotlinAndLombokTest.methodInheritsADefault_anAbsentArgumentTakesIt`
