# A TypeScript object refused its own client's number

- **Found by** the second tester of the clients and connectors. No release has it.
- **How it showed:** `Date.now() * 1e6` got 400 for a parameter of type `number`.
- **Cause:** The client had begun to write such a number's exact digits, and the object took only the shortest ones.
- **Fix:** It takes both.
- **Cost:** None.
- **Test:** `arguments.test.ts`
