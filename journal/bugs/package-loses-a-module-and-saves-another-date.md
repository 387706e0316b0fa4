# A package lost a module, and saved another date

The tester of the clients and connectors found it.

## How it showed

moment read the German 03.04.2027 as the 4th of March.

## Cause

It loads a locale by another name for `require`, which esbuild does not follow, and catches the failure. `require("./words/" + name)` failed too, since esbuild does not try `.js` after the name.

## Fix

The second form now tries Node's endings. For the first, the build lists the files of each package that may do so. If a relative `require` fails for one of those, the turn or the loading fails and names it. The process ends, since moment remembers the failure.

Failing for every missing module would be wrong: moment tries locales that do not exist. Bundling all of a package's files would take in its tests and tools.

## Cost

The list takes room in the bundle. A hidden `require` of another package was [fixed later](hidden-require-misses-another-package.md).

## Tests

`loading.test.ts` and `refusals.test.ts`.
