# A Duration was saved and sent as its bits

- **Found by** the tester of the clients and connectors. That script was not kept, so the case was made again from its description.
- **How it showed:** A subclass that passed a `Duration` on to its parent took the argument 5 for raw bits. A method with `@JvmName` returned 5 s as 10000000000. An unsigned array showed negative numbers.
- **Cause:** A constructor's parameter was taken to have the type of its own class's property of that name. Methods were not looked at.
- **Fix:** A parameter's type comes from Kotlin's metadata, and so does that of an accessor with a plain name. A call fails if its method takes or returns a `Duration` or an unsigned number directly, and an unsigned array is refused as JSON.
- **Cost:** Such a method needs a data class, as docs/values.md already said.
- **Test:** `KotlinAndLombokTest.durationIsInheritedOrItsGetterRenamed_jsonShowsWhatItMeans` and `methodReturnsADurationDirectly_itsBitsAreNotSent`
