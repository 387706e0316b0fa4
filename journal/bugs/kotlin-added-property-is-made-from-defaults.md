# A property that was added to a Kotlin class was worked out from the wrong arguments

- **Found by** the tester of the fixes to calls.
- **How it showed:** A new jar added `val area = w * h` to `class Plot(var owner: String, w: Int = 1, h: Int = 1)`. A stored plot of 3 by 4 was read with an area of 1, and the next write saved that.
- **Cause:** `KotlinDefaults` let a parameter take its default if no stored member stood for it, and compared only the members that it had passed in. A class whose parameters all have defaults fell back on those with no check. One member could also be given to two parameters.
- **Fix:** The value is refused if a stored member that is made from parameters differs from what the defaults give, and an absent member may depend on a parameter. `Initializers` reads both from the constructor's code. A member that fits two parameters is given to neither.
- **Not chosen:** To refuse at any difference is simpler, but would also refuse an added `val tax = 7`, which is read rightly.
- **Cost:** Such a value needs a migration. The check does not tell one parameter from another, so it may refuse a value that could be read, such as one whose `var` began as a parameter and has changed since.
- **What is open:** Only the constructors' own code is read. An added property that is filled in by a method which `init` calls counts as independent of the arguments. A class whose parameters all have the names and types of its fields is not checked, so with `val width = width * 3` an added property is worked out from a width that was tripled twice.
- **Tests:** `KotlinAndLombokTest.addedPropertyWouldRestOnDefaultsThatTheValueContradicts_itIsRefused` and `oneStoredMemberFitsTwoParameters_neitherIsGivenIt`. `methodFillsInAnAddedPropertyFromDefaults_itIsRefused_expectedToFail` and `propertyChangesTheParameterOfItsName_anAddedOneIsRefused_expectedToFail` show what is open.
