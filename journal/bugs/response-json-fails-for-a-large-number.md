# A TypeScript handler could not send back a large number

This was a tester's lead. `Response.json(await request.json())` gave 500 if the body had a whole number beyond 2^53.

`json()` gives such a number as a `bigint`, so that it is not rounded. The web's `Response.json` throws for a `bigint`. It now sends one as a number with all its digits, as a method's result does. The cost is a slower `Response.json`, which has not been measured.

`JSON.stringify` still throws. A `toJSON` on every `bigint` would hide them from the replacers that programs already have.

The test is in `web.test.ts`.
