# Without a UTF-8 locale, `./tenure call` wrote to another object and exited with 0

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

With no locale set, adding 5 to `counter/zoë` and 1 to `counter/zoé` gave 6 (`checks/defects/shell-call-without-a-locale-reaches-another-object.js`).

## Cause

The JVM decodes its arguments by the locale, and in an ASCII one makes U+FFFD of every other byte.

## Fix

If an argument is not ASCII and the locale knows nothing else, the launcher sets `LC_ALL=C.UTF-8`. If an argument still has U+FFFD, the command exits with 2. That holds for `token`, `node` and the other
commands of the server too.

## Cost

U+FFFD itself cannot be typed in an argument. In a JSON value it can be given as an escape.

## Tests

`ClientsTest.localeIsAscii_…`. The script exits with 0.
