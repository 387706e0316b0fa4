# A lazy property was worked out from a default

- **Found by** the tester of the clients and connectors. That script was not kept, so the case was made again from its description.
- **How it showed:** `class Priced(cents: Int = 3) { val price by lazy { cents * 2 } }` was stored with 500, and came back with a price of 6.
- **Cause:** The parameter lives only in the property's lambda. `LazyProperty` checked a property only once it had a value.
- **Fix:** Until then it compares what the lambda has captured with what a copy's has, and refuses a difference. Working the value out instead would have run the user's code at another time.
- **Cost:** A value with such a lambda is copied once more when it is written.
- **Test:** `KotlinAndLombokTest.lazyPropertyHasCapturedAParameter_itDoesNotFallBackToTheDefault`
