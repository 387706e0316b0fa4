# A path into deep JSONB ended its hosts

## How it showed

The tester of the record found it, with SQLite 3.45.1. A client deepened a document by 121 copies, and then read a path of 35,000 parts. Two of three nodes ended with SIGSEGV. On 3.40.1, `json_set('{}', '$.a', json_array(9e999))` gave "malformed JSON".

## Cause

`GuardedFunctions` bounded paths only where they are created. Other functions recurse as deep as a JSONB value is, without allocating. The guard also parsed its JSON arguments again, and 3.40.1 cannot read the `Inf` that it writes.

## Fix

Every statement that can reach JSON [runs on a stack](../a-large-stack-for-json.md) that is large enough for the deepest value. The guards for JSON are gone.

## Cost

About 6 µs for each such statement. That entry has the numbers.

## Tests

`DeepJsonTest` ends its JVM on the old code with 3.45.1, and on 3.40.1 if the stack has only 4 MiB. `SqlFailuresTest.guardedFunctions_answerAsSqlitesOwn` has the infinite number. `AftermathTest` stops an endless statement on that stack.
