# A long JSON path ended its hosts

## How it showed

The tester of SQL found it. A path of 200 kB for `json_set` ended two of three nodes with SIGSEGV.

## Cause

SQLite recurses once for each missing part of the path. The stack was checked at every 16th allocation, but older versions allocate only when an array doubles.

## Fix

At first `GuardedFunctions` refused paths of over 1,000 parts in the functions that create them. That [missed JSONB](deep-jsonb-path-ends-its-hosts.md), so such statements now [run on a large stack](../a-large-stack-for-json.md). The stack is also checked at every allocation of 8 KiB or more, for other recursions that only double an array.

## Cost

See that entry.

## Tests

`DeepJsonTest`.
