# A read gave a `Json` parameter the number 7 for the string "7"

This bug is fixed for `Json` parameters of Java interfaces. It is still open for their `Object` parameters, for `read` in Java and TypeScript, and for `./tenure call --read`.

## How it showed

By reading, in an independent review of [the fix for null](client-reads-null-as-text.md). A read-only method has a parameter of the type `Json` or `Object`, and is given a string that is itself
valid JSON, such as `"7"` or `"true"`. It answers for the number or the boolean. Any other string is refused with 400, and parameters of the type `String` are not affected.

## Cause

In a query a string goes without its quotes, and a host reads the text by the parameter's type. A client does not know that type.

## Fix

A Java interface does say the type, so a `Json` argument now goes as JSON text. That also lets it be null again.

For the other ways the request has to say which arguments are strings, in a new header that edges pass on to hosts. That change of the HTTP interface was not tried. Until then, `call` gives the right answer.

## Cost

None.

## Tests

`CallsTest.interfaceReadsWithJsonParameters_…` fails without the fix. `readWithoutAnInterface_…` is expected to fail.
