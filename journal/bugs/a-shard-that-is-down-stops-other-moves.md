# A shard that is down stops moves that do not need it

**Found by** the tester of ownership and placement, by reading.

**Cause.** An aborted move keeps its record until its target has heard the verdict, and at 256 records the source began no move at all. Also, `ObjectMover` asked only a generated name's first shard.

**Fix.** Records that wait for a silent shard do not count, and that shard gets no further moves. After a second of silence, the mover asks the directory.

**Cost.** None. A transfer of those objects' shares still waits for the verdicts.

**Test.** `MoveRacesTest` has both cases.
