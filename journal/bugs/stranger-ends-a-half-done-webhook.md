# A stranger could end a half-done webhook

- **Found by** reading.
- **How it showed:** A delivery had called independently, and was told to retry. A forgery under its key got 401, and every retry then got `key_expired`.
- **Cause:** The refusal took over the half-done record's note that others may have changed, and so became the key's result.
- **Fix:** A run that changes nothing, calls nobody and may have another sender leaves that record as it is.
- **Cost:** None. As before, such a run draws the ids of the half-done turn.
- **Test:** `PublicPathsTest.requestIsHalfDone_aForgeryDoesNotBlockIt_andItsRetryKeepsItsIds`.
