# A response's constructor was not `Response`

The tester of clients and connectors found it.

## How it showed

In a handler, `response.constructor === Response` was false. With a bundle of 0.3.0 it was true.

## Cause

`Response`, `Request` and `Headers` are proxies that convert headers, and their prototypes still named the plain classes.

## Fix

The prototypes name the proxies.

## Cost

None.

## Test

`web.test.ts`.
