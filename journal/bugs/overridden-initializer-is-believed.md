# An added member got an initializer that a constructor overrides

- **Found by** reading.
- **How it showed:** A class gained `int limit = 10`, and its constructor `Account(String plan)` set another limit for some plans. Every older account was read with 10, and its next write saved that.
- **Cause:** Only a parameter with the member's own name cast doubt on a nonzero initializer.
- **Fix:** A deploy compares the code by which each constructor assigns the field, following calls within the class. If that differs from the constructor without parameters, it asks for `@WhenAbsent` or a migration.
- **Cost:** A member that 0.4.0 accepted may need that declaration at the next deploy. The readers still give the initializer, so that running code goes on. A constructor that only changes the contents of a field, as by adding to a list, is not noticed.
- **Test:** `JavaPlacesTest`.
