# An added member got an initializer that a constructor overrides

- **Found by** reading.
- **How it showed:** A class gained `int limit = 10`, and its constructor `Account(String plan)` set another limit for some plans. Every older account was read with 10, and its next write saved that.
- **Cause:** Only a parameter with the member's own name cast doubt on a nonzero initializer.
- **Fix:** A deploy compares the code by which each constructor assigns the field, following calls within the class. If that differs from the constructor without parameters, it asks for `@WhenAbsent` or a migration. That comparison was [soon replaced](constructors-are-compared-wrongly.md).
- **Cost:** A member that 0.4.0 accepted may need that declaration at the next deploy. The readers still give the initializer, so that running code goes on.
- **Test:** `JavaPlacesTest`.
