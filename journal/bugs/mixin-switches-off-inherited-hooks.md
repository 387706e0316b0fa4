# A mixin switched off a class's inherited hooks

The tester of TypeScript found it.

## How it showed

With `extends Mixin(Base)`, `onConnect` refused nobody, and refunds and effects' results were dropped.

## Cause

The build looked at a member's first declaration, which was the mixin's view of the empty hook.

## Fix

It takes the first that is not `DurableObject`'s. A worker also [compares the loaded class with its manifest](../typescript-unrun-work-and-loaded-classes.md).

## Cost

A class whose declared type hides a hook is refused.

## Tests

`loading.test.ts`.
