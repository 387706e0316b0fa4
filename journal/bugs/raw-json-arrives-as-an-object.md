# JSON.rawJSON arrived as an object

- **Found by** the second tester of the clients and connectors.
- **How it showed:** Under Node 24, a result with `JSON.rawJSON("1.10")` arrived as `{"rawJSON":"1.10"}`.
- **Cause:** It has no prototype, and passed for a dictionary.
- **Fix:** It is refused, as an instance of any other class is.
- **Cost:** None.
- **Test:** `arguments.test.ts`
