# A TypeScript field was held to the type of another

The tester of added members and stored types found this, before any release had it. A helper declared `this.cell(name, 0)` as "team:count", beside cells `team:${team}` of text, and the number was refused. The build dropped a declaration whose name it could not tell, and the worker matches by name alone.

At first a template's fields also took the types of such declarations. That weakened their check, and left other fields unchecked.

The build now marks each call, so no name is matched, and every field has its own type. [The decision](../recorded-shapes.md) also treats compiled packages. `objects.test.ts` has the tests. The script of this name is in `checks/defects/members`.
