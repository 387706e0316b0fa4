# A statement that no longer fitted deleted every row

## How it showed

The tester of SQL found it. After a column was renamed and the code rolled back, `DELETE … WHERE "folder" <> ?` deleted all rows.

## Cause

Whether an unknown name in double quotes counts as a text was left to the library's build.

## Fix

`ConnectionSetup` turns that off for turns. It stays on for migrations, since one that relies on it cannot be changed and every new object runs it. The other limits and pragmas that a build can change are now set too. `LIKE` on blobs still differs by build, since no setting controls it.

## Cost

Code that wrote texts in double quotes now fails, with SQLite's message.

## Tests

`SqlFailuresTest.aNameInDoubleQuotesIsUnknown_theStatementFails`.
