# A day was taken for a time in 1970, and a byte order mark for part of a name

## Text of digits

Jackson reads the string `"20270108"` as a count of seconds or milliseconds since 1970. Now only a JSON number is such a count. In a query nothing has quotes, and the documents allow
a number there, so only digits that look like a year, a month, a day or a time from 1900 to 2099 are refused. `ArgumentsAsTypedTest` has the cases.

## Byte order marks

`Files.readString` keeps the mark that Windows editors write. The first name of a configuration file was therefore never found, and its fallback was used without a word.
A secret began with the mark. Every file that an operator writes now goes through `TextFiles`. Picocli reads `@FILE` by itself and has no hook for that, so `FlagFiles` expands those first.
`OperatorFilesTest` has the cases.

## Lines written as for a shell

`currency="EUR"` gave a value with quotes, and `limit=25 # daily` one with the comment. Docker's reader keeps quotes and most others drop them, so either reading is a guess, and such a line is now refused.
