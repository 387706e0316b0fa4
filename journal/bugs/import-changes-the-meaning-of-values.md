# An imported value reads as its line says

Testers found these by editing exports as the manual told them to.

| How it showed | Cause |
|---|---|
| 500 cents read as 50,000 after `stored` was removed | Only `stored` had the value's version |
| JSON with a member `$` read as another value, and a `null` made a TypeScript map unreadable | The JSON was stored as if TypeScript had written it |
| The feed showed `{"$":"bigint","v":"migrated",…}` for 500 | Stored text was passed through |
| `Balance` for `balance` was imported, and the object read as empty | Any name was taken |
| After a `DELETE` with `sqlite3`, the next migration failed for good | Nothing checked an edited database's foreign keys |

## Fix

Values have [one JSON form](../values-as-json.md), with their version, and the import places each by the deployed code's fields. An edited database gets the check that a migration makes.

## Cost

An import needs a cluster of format 6. A line that is written by hand needs a `version` for a field with a migration.

## Tests

`ImportedValuesTest`, which also imports an export of 0.4.0, and `ImportedFieldTest`.
