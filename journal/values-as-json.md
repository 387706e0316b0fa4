# One JSON form for stored values

## The problem

Feeds and exports printed what was stored, and an import stored what it was given. Testers found six bugs in that. An edited value lost its version and was migrated again. TypeScript's marks, such as `{"$":"Date","v":5}`, reached warehouses, and a user's own `$` was read as one.

## Options

| Option | For | Against |
|---|---|---|
| Document TypeScript's marks as the form | Nothing needs to know a type's language | A reader of `value.email` finds nothing in a row that has an `undefined` member |
| Resolve whatever looks like a mark | No lookup | It is a guess. A Java `Json` cell may hold just such text |
| Plain JSON, by the type's language (chosen) | One form for both languages | The feed and the export must learn the language |

An export reads the language from the registry's record of shapes, which lies in the same backup. The feed cannot: finding that row means reading a whole base. A node without the host or edge role may not read it from the shard either. So any node may ask a host for its types, by a `CodeRequest`. Only a value with a `$` needs the answer, and an empty page of one type.

An import asks the same question. The record of shapes would not do for it. It lacks the versions that code reads but that this cluster never wrote, and it still has fields that are gone.

## Placing a value

TypeScript's values are converted by their declared shapes, in the command. Java's stay JSON, behind a new tag that carries the version. Encoding them would run the user's constructors, which an import promises not to do. The tag is why an import needs format 6.

A union takes the option that needs the fewest conversions. Refusing a text that fits both `string` and `Date` was considered, but an unedited export has such texts without `stored`.

A field that the code does not declare is refused, except in an export's line, since an object keeps the data of fields that code has dropped. A Java field whose name is computed cannot be told from a slip, so `--keep-unknown-fields` exists.

## Exports of 0.4.0

Their lines have `sequence` and `lastEvent`, and no `format`. Text in them is what was stored. One case cannot be decided: a Java value without `stored`, in a field with a migration. It is either JSON of version 1, or a later value whose `stored` was removed. It is taken if no later type could look so, and else refused. So an unedited export is refused if a `Json` field has been given a migration to a type that looks the same. Exporting again with this release resolves that.

In such an export, a TypeScript value from which somebody has removed the mark of its version cannot be told from one of version 1.

## Cost

Each value in a feed or an export takes 12 more bytes. An export gives a TypeScript value with marks twice.
