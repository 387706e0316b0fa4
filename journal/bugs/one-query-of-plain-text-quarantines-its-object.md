# One query of plain text quarantines a TypeScript object

**Found by** the tester of the clients. On heaps of 512 MiB, a query of 15 MB of text with typographic apostrophes got 500, and three of them quarantined the object. So did 500,000 rows of 20 bytes.

**Cause.** The host's excuse began only after the statement had run, so its decoding of the rows was charged to the turn.

**Tried, and undone.** The excuse of [large SQL writes](large-sql-write-quarantines-its-object.md) at first covered the decoding too. A result takes room only once its size is known, so nothing then bounded what was being decoded.
The tester of that fix ended a node with eight queries of 30 MB at once (`hosts/large-queries-of-scripts-end-a-host`).

**Fix.** A script's rows take room in the node's budget while they are decoded, and are then not charged to the turn. A query that finds no room is cut short, and its call runs again once there is some. Java's rows are still charged, since its code keeps them on the same heap.

**Tests.** Both scripts, and `ScriptOutcomesTest`.
