# A read gave a `Json` parameter the number 7 for the string "7"

## How it showed

By reading, in an independent review of [the fix for null](client-reads-null-as-text.md). A read-only method has a parameter of the type `Json` or `Object`, and is given a string that is itself
valid JSON, such as `"7"` or `"true"`. It answers for the number or the boolean. Any other string is refused with 400, and parameters of the type `String` are not affected.

## Cause

In a query a string goes without its quotes, and a host reads the text by the parameter's type. A client does not know that type.

## Fix

A Java interface does say the type, so a `Json` argument now goes as JSON text. That also lets it be null again.

In every other case the clients name, in the header `Tenure-Strings`, the strings that could pass for JSON. The edge passes that on, and the host reads those arguments as strings, unless their type is a number, a boolean or a collection.
The query itself is as it was, so a new client still works with an old cluster.

## Cost

Protocol: a new header, and a new field of `Call`. Older edges and hosts ignore them, and give the old answer. In a browser such a read needs a preflight, which an older edge refuses.

## Tests

`CallsTest.interfaceReadsWithJsonParameters_…` and `readWithoutAnInterface_…`, the like test of the TypeScript client, and `StringsHeaderTest` for the edge and the host.
An independent review saw `readWithoutAnInterface_…` and `StringsHeaderTest` fail without the fix, and found no hole in it.
