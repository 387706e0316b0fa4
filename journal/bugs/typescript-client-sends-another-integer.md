# The TypeScript client sent another integer

The tester of the clients and connectors found it.

## How it showed

`2 ** 60` was saved as 1152921504606847000.

## Cause

JavaScript prints only as many digits as tell two doubles apart.

## Fix

The client sends all digits of an integer below 10^21.

## Cost

A repeat of such a call across an upgrade of the client gets `key_reused`.

## Tests

`calls.test.js`.
