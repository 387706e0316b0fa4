# A renamed getter showed a Duration's bits

- **Found by** the second tester of the clients and connectors.
- **How it showed:** With `@JvmName("getLength")`, four seconds were 8000000000 in JSON.
- **Cause:** A getter's type in the source was looked up only by the property that its name suggests.
- **Fix:** It is also looked up by the getter's own name in Kotlin's metadata.
- **Cost:** None.
- **Test:** `KotlinAndLombokTest.getterOfADurationHasAnotherJvmName_jsonShowsWhatItMeans`
