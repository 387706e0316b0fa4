# A pending message lacks an optional member's default

- **Found by** a tester.
- **How it shows:** With `/** @ifAbsent "EUR" */ currency?: string`, an older cell gets the default and a pending message does not.
- **Cause:** A message cannot say whether its sender knew the member, so only required members got defaults.
- **Fix:** A sender that knows such a member and leaves it out sends null, which is read as absent. One that is missing gets its default.
- **Cost:** Arguments for such a method are read and encoded once more. A member that also takes null cannot be marked, and still gets no default. A sender in Java or in another project that leaves the member out now gives it its default.
- **Test:** `arguments.test.ts`.
