# A property that was added to a Kotlin class lost its default

- **Found by** the tester of the clients and connectors. That script was not kept, so the case was made again from its description.
- **How it showed:** `class Renamed(key: String, val size: Int = 7) : Entity(key)` read an older value with a size of 0.
- **Cause:** The constructor ran only if each of its parameters was a field of the same name and type. Any other class was made without one.
- **Fix:** `KotlinDefaults` gives each parameter the stored member of its name, or the only one of its type, and checks that the constructor gives that member the same value. If that fails and a default is needed, the value is refused.
- **Cost:** A value that used to be read with a wrong zero may now be refused, and needs a migration.
- **Later:** Java classes had [the same fault](added-field-is-read-as-zero.md), whose fix replaced `KotlinDefaults`.
- **Test:** `KotlinAndLombokTest.constructorHasParametersThatAreNoProperties_anAddedPropertyGetsItsDefault`
