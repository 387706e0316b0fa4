# TypeScript computed on values of an older shape

- **Found by** the review of what the documents admitted.
- **How it showed:** A cell that held `"1"` was retyped as a number, and adding 1 saved `"11"`. A renamed member was read as `undefined`.
- **Cause:** Only the types of arguments outlived the build.
- **Fix:** The build puts each field's type into the manifest as a table of `Shape`s, and the worker checks every value that it reads or writes. A cell is read before it is replaced. A map notes its type's fingerprint as Java's does, and once two types have written to it, the host has the worker check the replaced values before the turn counts.
- **Not chosen:** The schemas of arguments convert JSON, and know no `Map`, `Set` or `Date`. To refuse a value that lacks a required member would break the promise that members can be added. To fill in zero would override `stored.limit ?? 5`. So such a member is `undefined`, and arithmetic on it still gives `NaN`.
- **What cannot be told:** TypeScript lets code store an object with more members than its type has. So a renamed optional member looks like a sound value.
- **Later:** [Recorded shapes](../recorded-shapes.md) settled both of those points.
- **Cost:** Each value is walked once more. Setting a cell that is not among a turn's inputs takes a trip. A `set` on a map that 0.3.0 or another type has written reads the old value, and takes a trip if there was one, until the map is cleared. None of this was measured. A host of 0.3.0 does not check what a map's `set` replaces.
- **Tests:** `stored-types.test.ts` and `StoredScriptValuesTest`.
