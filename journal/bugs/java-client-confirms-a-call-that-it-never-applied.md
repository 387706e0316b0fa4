# Java client confirms a call that it never applied

It was found by the tester of the clients.

## How it showed

Two keys that differed in an accent became one.

## Cause

The JDK writes such characters of a header as `?`.

## Fix

The client refuses such keys and headers. It also escapes a request's path and query without changing them, and keeps the request's own key. Neither client takes a proxy's text page with status 200 for a result.

## Cost

None.

## Test

`WholeRequestsTest`.
