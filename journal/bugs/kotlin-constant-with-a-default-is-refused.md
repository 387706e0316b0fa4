# A changed Kotlin constant was refused if its constructor had a default

- **Found by** the tester of the fixes to values.
- **How it showed:** A class that is used like an enum gave a constant other contents, and stored values with it were refused.
- **Cause:** Any synthetic constructor was taken as a sign that unread code makes instances. Kotlin writes one for default arguments.
- **Fix:** That one no longer counts. Anonymous classes and lambdas can call it, so those within the class are now read too.
- **Cost:** A few more class files are read, once.
- **Test:** `KotlinAndLombokTest.classLikeAnEnumHasADefaultArgument_aChangedConstantIsFoundByItsName`.
