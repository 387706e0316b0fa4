# A stream garbled an emoji that was divided between two writes

- **Found by** a tester.
- **How it showed:** Each half arrived as U+FFFD, or from Java as `?`, and the body ended properly.
- **Cause:** Each text was encoded by itself.
- **Fix:** A first half waits for the next text. A half that stays alone fails the effect, unless nobody reads its response any more.
- **Cost:** Each text is checked once more.
- **Test:** `StreamsTest` of the test kit, and `streams.test.ts`.
