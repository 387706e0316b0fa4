# A TypeScript handler got other numbers and other text than were sent

- **Found by** the tester of the clients and connectors.
- **How it showed:** `json()` rounded integers beyond 2^53. A multipart form gave U+FFFD for Latin-1. A header "Zoë" arrived as "ZoÃ«".
- **Cause:** That is what Node's `Request` and `Headers` do.
- **Fix:** `json()` reads as an argument of type `Json` is read. A form that has U+FFFD is parsed again without those that were sent, and is refused if any remain. Once a process has had a request, all its `Headers` take and give text.
- **Not chosen:** Decoding only the request's headers would make a handler throw when it copies "日本" into its response.
- **Cost:** Once its project is built again, a handler may get a `bigint`, which `JSON.stringify` refuses. One that decodes or encodes headers itself must stop that.
- **Tests:** `web.test.ts`.
