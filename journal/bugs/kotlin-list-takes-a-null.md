# A null got into a Kotlin list whose elements are never null

- **Found by** a reader of the documents.
- **How it showed:** A client sent `["a", null]` for a `List<String>`. The method could store that, and each later use of the element threw.
- **Cause:** Only Kotlin's metadata says which type arguments are nullable, and that was not read.
- **Fix:** `KotlinType` reads it for the parameters of methods and primary constructors. Such a null is a 400 at any depth of collections, maps and arrays.
- **Cost:** A pass over such arguments. A property in a class's body, a `Pair` and a type variable are not checked.
- **Test:** `KotlinAndLombokTest.elementsAreNeverNull_anArgumentWithOneIsRefused`
