# A form with a percent sign was saved garbled

Found by the tester of the clients and connectors.

## How it showed

`curl -d 'text=Скидка 50% на shop.example/red%20shoes'` reached a TypeScript handler's `formData()` as `!:84:0 50% =0 shop.example/red shoes`.

## Cause

For a value with a bare `%` and a valid escape, Node's parser keeps only the low byte of each character that is not escaped.

## Fix

All characters beyond ASCII are escaped before such a form is parsed.

## Cost

None.

## Tests

`web.test.ts`, and the script of this name.
