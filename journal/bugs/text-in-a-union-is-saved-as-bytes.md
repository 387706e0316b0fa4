# Text in a union was saved as bytes

The tester of the clients and connectors found it.

## How it showed

A method took one of two recursive types, with a `Uint8Array` in one and a `string` in the other. It got three bytes for "todo".

## Cause

The build compared variants while their types were still being described, and took any recursive type, `Json` or literal for harmless.

## Fix

Unions are compared once the whole argument is described. The comparison follows recursive types, and knows that `Json` and `object` hold strings, that a literal may be base64, and that an optional member takes null.

## Cost

Some projects that built before need a member that tells their variants apart. A bundle has to be built again to be checked.

## Tests

`build.test.ts`.
