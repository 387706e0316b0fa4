# One query of plain text quarantined a TypeScript object

**Found by** the tester of the clients. On heaps of 512 MiB, a query of 15 MB of text with typographic apostrophes got 500, and three of them quarantined the object. So did 500,000 rows of 20 bytes.

**Cause.** The host's excuse began only after the statement had run, so its decoding of the rows was charged to the turn.

**Fix.** That of [large SQL writes](large-sql-write-quarantines-its-object.md): the excuse covers the whole of each request.

**Cost.** A result takes room only once its size is known. Until then only the query's limit and `SideLimits` bound what is being decoded, and the watchdog no longer does. Eight objects that queried 15 MB at once ended no node.

**Tests.** The script of this name, also with `MB=10 ROW_BYTES=20` and `--control`. `ScriptOutcomesTest` has the excuse, but no case with such a result.
