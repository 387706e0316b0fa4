# A pending message lacks an optional member's default

- **Found by** a tester.
- **How it shows:** With `/** @ifAbsent "EUR" */ currency?: string`, an older cell gets the default and a pending message does not.
- **Cause:** A message cannot say whether its sender knew the member, so only required members got defaults.
- **Fix:** A sender that knows such a member and leaves it out sends null, which is read as absent. One that is missing gets its default. If the member also takes null, the sender leaves it out and adds a null under its name and a question mark, which older code drops as it does any unknown null.
- **Cost:** Arguments for such a method are read and encoded once more. A sender in Java or in another project that leaves the member out now gives it its default.
- **Test:** `arguments.test.ts`.
