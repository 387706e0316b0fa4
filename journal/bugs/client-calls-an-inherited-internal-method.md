# A client could call an inherited internal method

The tester of TypeScript found it.

## How it showed

A client credited itself through an `@internal` method from a compiled package or a typed mixin.

## Cause

The build read decorators from declarations, which have none there.

## Fix

Decorators leave marks when they run, and a worker refuses a bundle whose manifest differs. `@internal` on a class is refused too.

## Cost

Such a class has to override the method with the same decorators.

## Tests

`loading.test.ts`.
