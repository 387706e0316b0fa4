# A stored constant took its new contents

- **Found by** reading the code.
- **How it showed:** A fee of 5 cents was read as the constant's new 9, once another class in the same value had gained a member named `cents`.
- **Cause:** `ValueReader` noted absent members by their bare names, so the comparison with the constant left that name out in every class.
- **Fix:** It notes the fields themselves.
- **Cost:** None.
- **Test:** `ChangedConstantTest`
