# The TypeScript client garbled a handler's headers

The tester of clients and connectors found it.

## How it showed

`fetch` returned the header "Zoë" as "ZoÃ«", and threw if it was given "日本".

## Cause

In the web's `Headers` each character stands for a byte. The client encoded a request's headers only after they had been through one, and never decoded a response's.

## Fix

It encodes them first, and the response's `headers.get` decodes UTF-8. Iteration still gives bytes. That is how a server copies a response that it passes on, and the copy would throw at any character above 255.

## Cost

A program that decoded the result of `get` itself must stop doing so.

## Test

"the header … reaches a handler in UTF-8, and comes back as text" in `clients/typescript/test/calls.test.js`.
