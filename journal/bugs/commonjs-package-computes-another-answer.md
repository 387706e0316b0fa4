# A CommonJS package computed another answer

A tester found it.

## How it showed

A package that gives 1,000 under Node gave 10.

## Cause

The whole bundle was strict.

## Fix

A module that is sloppy under Node is bundled as text, and compiled by itself. Dropping strictness would have changed the ES modules instead.

## Cost

esbuild runs twice. It still refuses `with`.

## Tests

`loading.test.ts`.
