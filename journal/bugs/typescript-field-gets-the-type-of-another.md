# A TypeScript field was held to the type of another

The tester of added members and stored types found this, before any release had it. A helper declared `this.cell(name, 0)` as "team:count", beside cells `team:${team}` of text, and the number was refused. The build dropped a declaration whose name it could not tell, and the worker matches by name alone.

A template's fields now also take the types of such declarations of their kind. That weakens their check in a class that has both.

Still open: a field whose name is any string and fits no template is not checked, and a compiled package's field that fits a template is held to it. To mend both, the build would have to mark each call, so that no name need be matched. That was not tried.

`stored-types.test.ts` has the test, and an expected failure for the unchecked field. The script of this name is in `checks/defects/members`.
