# A browser's own resend could make the TypeScript client call an applied call "refused"

## How it showed

By reading; `docs/clients.md` admitted it. A browser sends a request again when a kept-alive connection breaks, and the page sees only the second answer. If the first copy was applied and the second
got a 429 with `applied: "no"`, the client threw `RefusedError`. After a `key_expired` it even sent the call again under a new key.

## Cause

The client took one `fetch` for one attempt.

## Fix

Anywhere but in Node, an edge's "no" counts only if it holds for every copy of the request: a rejection, which is stored under the key, or a refusal that follows from the request alone.
Any other makes the outcome unknown.

A client cannot know of a proxy that repeats a `POST`. That stays a rule for whoever sets the proxy up.

## Cost

In a browser, a call that ends in overload, an expired token or `object_failed` now has an unknown outcome. If the machine's clock is over an hour behind, a page's first call ends so too, and later
ones use keys without a time.

## Tests

`browser.test.js` in the TypeScript client, in which four cases fail on d105f5d5. It was not tried with a real browser's resend.

An independent review read the fix and found no hole in it. A proxy's repeat is still open: `CallsTest.proxyRepeatsAnAppliedCall…` is expected to fail. The client
gets the same bytes as without a proxy, and an edge that sheds a copy knows nothing of the first. So the only remedy is the browser's rule in every client, by which no overload would ever be called a refusal.
