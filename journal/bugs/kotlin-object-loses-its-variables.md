# A stored Kotlin object lost its variables

- **Found by** a reader of the documents.
- **How it showed:** `object Score { var points = 0 }` could be put into a cell, and its points were gone after a failover.
- **Cause:** Kotlin keeps them in static fields, so the object looked immutable.
- **Fix:** It is refused, as a Java singleton that can change is, unless the variable is `@Transient`.
- **Cost:** Such a program must mark the variable or use a class. A `val` that holds a mutable collection is still not noticed, since it has the same class as a read-only one.
- **Test:** `KotlinAndLombokTest.kotlinObjectHasAVariable_itIsNotStoredWithoutIt`
