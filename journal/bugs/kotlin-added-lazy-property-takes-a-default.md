# An added lazy property went by a parameter's default

- **Found by** the second tester of the clients and connectors.
- **How it showed:** `class Fee(euros: Int = 1)` gained `val cents by lazy { euros * 100 }`, and a stored fee of 5 had 100 cents. A property that was added to a `@JvmRecord` ignored its default.
- **Cause:** A lazy property is no absent member, so the constructor ran without arguments. A record went by Java's rule.
- **Fix:** Both now use [the reconstruction of arguments](added-field-is-read-as-zero.md). That had already ended the guess by type, which made this tester's users admins.
- **Cost:** Such a value is refused if an argument is lost.
- **Tests:** `KotlinAndLombokTest.addedLazyPropertyCapturesAParameter_itGetsTheStoredArgument_orIsRefused`, `kotlinRecordGainsAProperty_itGetsItsDefault` and `addedParameterHasTheTypeOfAStoredMember_itStillTakesItsDefault`
