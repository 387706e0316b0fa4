# A field that was added to a Java class was read as zero

- **Found by** the tester of the fixes to calls.
- **How it showed:** A class whose constructors all have parameters gained `int size = 7`. Stored values were read with 0, and the next write saved that. In Kotlin, an added property was worked out from wrong arguments if a method filled it in, or if a property changed the parameter of its name.
- **Cause:** Such a Java class was made without a constructor. For Kotlin, `KotlinDefaults` guessed arguments by their types, and only counted the loads in the constructor's own code.
- **Fix:** One mechanism serves both languages. `Initializers` follows each parameter through the constructor, its parents and its own methods, with branches and aliases. `Reconstruction` passes the members that keep the arguments, and refuses an added member that may depend on any other. Among Java's constructors, those that the stored members fitted best had to agree, which [was not enough](added-members-are-made-from-the-wrong-inputs.md).
- **Not chosen:** Refusing every added field that has an initializer is simpler, but `List<String> tags = new ArrayList<>()` is the commonest change of all. A default was at first trusted if it reproduced the stored members. That proves nothing for `minOf(w, 3)`.
- **Cost:** A constructor now runs at each read of an older value that needs it, with its side effects. Some values that were read with a wrong zero now need a migration. The reading errs on the side of refusal: code outside the class that is handed the new object counts as changing all of it.
- **Tests:** `AddedFieldsTest`, and in `KotlinAndLombokTest` `addedPropertyMayRestOnAnArgumentThatIsLost_itIsRefused`, `addedPropertyRestsOnArgumentsThatAreStored_itIsWorkedOutFromThem` and `lombokClassGainsFields_eachHasItsDefault`.

The reading of constructors has since been replaced by [declared defaults](../declared-defaults.md).
