# Modules that import each other never loaded

A tester found it.

## How it showed

With a top-level await below the cycle, Node ended while it loaded them.

## Cause

The entry was imported dynamically, so the modules' initializers awaited each other.

## Fix

It is imported statically, after the module that guards the process.

## Cost

None is known.

## Tests

`loading.test.ts`.
