# Tries under one key were never counted

- **Found by** the tester of the clock of retries.
- **How it showed:** A public handler counted wrong PINs. Under one key, 42 counted as one, and the right one got the document. No release has this.
- **Cause:** Each further try was judged as a repeat, in a turn that is rolled back.
- **Fix:** A first response of 4xx is repeated without running the handler, as a rejection is.
- **Cost:** Whoever has the key and the body can see that refusal. A handler that refuses with another status can still be tried in this way.
- **Test:** `PublicPathsTest.aRefusalWasCounted_furtherGuessesUnderItsKeyTellNothing`
