# An edited import changed members that were not edited

A tester found four cases, before the release of values as JSON. Each time one member of an exported value was edited, and its `stored` removed.

| What happened | Cause |
|---|---|
| An absent member of a TypeScript value got its `@ifAbsent` | The writer's notes were only in `stored` |
| A value with a further member and without an optional one could be neither read nor replaced | The same |
| A `Buffer` became a `Uint8Array` | One shape stands for both |
| A Java member with `@JsonIgnore` read as null | It is stored and exported, but the reader of JSON skipped it |

An export now gives `notes` beside the value, and an import stores them again. Deriving them from the type would be a guess, since a value from before a member was added must get its default. The notes also say whether bytes are a `Buffer`. An edited value that had both classes is refused, and so is one that a reader would take for having a renamed member.

Java's stored JSON is first read without regard to `@JsonIgnore`. If that fails, it is read as before, since JSON of early releases must still open.

The cost is the notes' bytes in an export, and a second attempt at some stored JSON. If that attempt succeeds, ignored members are still dropped, as when one has been edited to a value of the wrong type. So is a stored member that `@JsonIgnoreProperties` names.

Where the declared type does not say what a part is, an edited value still gets what its JSON looks like. A `Date` under `unknown` becomes text, and a record in Java's `Object` becomes a map.

[A later fix](edited-import-reads-java-by-other-rules.md) has mended most of that.

The tests are in `ImportedFieldTest`, and the scripts are `checks/defects/history-fixes/edited-import-*.js`.
