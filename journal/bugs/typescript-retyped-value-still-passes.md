# A retyped TypeScript value still passed

The tester of added members and stored types found this. A cell changed from text to a number, and 1 + 1 was saved as "11". Its constant name also fitted a template for text, and a value passed if any matching pattern took it. The contents of a `Readonly<Map>` and of `{ n } & object` were never checked.

A template's pattern now leaves out the constant names. A mapped `Map` or `Set` is known by where its `forEach` is declared, which also gives the types of its contents. `object` no longer makes an intersection unchecked. None of this costs anything.

The test is `stored-types.test.ts`. The script of this name is in `checks/defects/members`.
