# A browser's own resend could make the TypeScript client call an applied call "refused"

The authors had admitted it themselves, before the review of d105f5d5 that made the list of known bugs.

The hidden proxy was fixed later, as [clients are told the truth](../clients-are-told-the-truth.md) describes. What follows is the account from before that.

## How it showed

By reading; `docs/clients.md` admitted it. A browser sends a request again when a kept-alive connection breaks, and the page sees only the second answer. If the first copy was applied and the second
got a 429 with `applied: "no"`, the client threw `RefusedError`. After a `key_expired` it even sent the call again under a new key.

## Cause

The client took one `fetch` for one attempt.

## Fix

Anywhere but in Node, an edge's "no" counts only if it holds for every copy of the request: a rejection, which is stored under the key, or a refusal that follows from the request alone.
Any other makes the outcome unknown.

A proxy that repeats a `POST` does the same to every client. So both clients, and the shell's with them, apply that rule whenever the answer shows a proxy: by `Via` or `Server`, which no edge sends, or by
`Tenure-Proxied`, which an edge adds if the request had `Via`, `Forwarded`, `X-Forwarded-For` or `X-Real-IP` (`Proxies`).

**What cannot be fixed** is a proxy that repeats a `POST` and leaves no trace either way, both of which HTTP forbids. The edge that sheds the second copy, and the client, then see the same bytes as when there is no proxy
and the call is simply shed. A client could be right in both cases only by never reporting overload as a refusal, to anybody.

## Cost

In a browser or behind a proxy, a call that ends in overload, an expired token or `object_failed` now has an unknown outcome. If the machine's clock is over an hour behind, a page's first call ends so too, and later
ones use keys without a time.

## Tests

`browser.test.js` in the TypeScript client, in which four cases fail on d105f5d5. It was not tried with a real browser's resend.

An independent review read the fix and found no hole in it.

For proxies there are `CallsTest.answerShowsAProxy…`, the like tests of the TypeScript client, and `ProxiedTest`. `CallsTest.hiddenProxyRepeats…` is expected to fail. No real proxy was tried.
An independent review saw `answerShowsAProxy…` and `ProxiedTest` fail without the fix.
