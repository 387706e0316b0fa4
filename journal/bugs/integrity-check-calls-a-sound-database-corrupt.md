# The integrity check called a sound database corrupt

## How it showed

The tester of SQL found it. With SQLite 3.44 or later it reported a malformed index after another object's search.

## Cause

FTS5 checked the pages against the structure that it remembered from the connection's last database.

## Fix

That of [the failed search](search-fails-after-another-objects-search.md).

## Cost

The same.

## Tests

`SqlFailuresTest.anotherObjectHasSearchedItsOwnTable_aRankedSearchStillWorks`, which also runs the check.
