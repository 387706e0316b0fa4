# The Java client ignored the type arguments of an inherited interface

A tester found it.

## How it showed

With `interface Stock extends Table<Long, Long>`, `put(7L, 3L)` was acknowledged, and `all().get(7L)` was null, with no error. The map's keys had been read as strings. Nothing was lost at the host.

## Cause

`InterfaceProxy` took a method's result type as it is declared, where `K` and `V` stand for `Object`.

## Fix

It resolves the types of results and of parameters against the interface that was given to `as`, as a host does for an object's methods.

## Cost

None. A variable of that interface itself is still unknown, since `as` takes a class.

## Tests

`CallsTest.methodsAreInheritedFromAGenericInterface_…` of the Java client fails without the fix. `checks/defects/java-client-ignores-an-interfaces-type-arguments.js` shows it on real processes.
