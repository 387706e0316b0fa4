# A value class lost its type as a variant

- **Found by** the tester of the clients and connectors. That script was not kept, so the case was made again from its description.
- **How it showed:** `Card("1")` and `Iban("1")` of one sealed interface were both sent as `"1"`.
- **Cause:** A value class is shown as the value inside, which has no place for `"@type"`.
- **Fix:** A boxed variant is an object with its name and its one property. Where the variant itself is declared, the bare value is still read.
- **Cost:** The JSON of such a value changes in results and events, also in a list of just that variant.
- **Test:** `KotlinAndLombokTest.valueClassIsAVariant_jsonNamesIt_andNeedsTheNameOnlyForTheSealedType`
