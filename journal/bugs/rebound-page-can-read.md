# A page could read from a node by DNS rebinding

The authors had admitted it themselves, before the review of d105f5d5 that made the list of known bugs.

## How it showed

By reading. A node without tokens that listened beyond loopback, and had no `--allow-host`, answered a `GET` for any `Host` if the page hid its `Referer`.

## Cause

Over plain HTTP such a request has no header that says that it comes from a page, so it passed for a program's.

## Fix

A browser always sends `Accept-Language`, and a page can change that header but not remove it. A node that asks for no tokens now holds such a request to its list of names. Node's `fetch` is told apart by `Sec-Fetch-Mode` without `Sec-Fetch-Site`. With tokens nothing changes, since a rebound page has none.

## Cost

A program that sends `Accept-Language` to such a node, under a name that the node does not know, now gets 403 until that name is given with `--allow-host`.

## Tests

`ForeignPageTest.aReboundPageHidesItsReferer_itStillCannotRead` fails without the fix. No real browser was tried.
