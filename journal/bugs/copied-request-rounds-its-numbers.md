# A copied request rounded its numbers, and a subclass of Response refused text

- **Found by** the tester of the fixes to values.
- **How it showed:** `new Request(url, request).json()` rounded 2^53 + 1. A subclass of `Response` that was declared at a module's top level threw for a header with 日本.
- **Cause:** The strict readers were put on one request and its clones. The web's classes were adapted only at the first request, when the subclass had its parent already.
- **Fix:** The readers are on `Request.prototype`, and the classes are adapted when any code first names one.
- **Cost:** A request that a turn makes itself also refuses a body that is not UTF-8.
- **Test:** `web.test.ts`.
