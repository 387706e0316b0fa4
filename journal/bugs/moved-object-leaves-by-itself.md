# A moved object leaves by itself

**Found by** the tester of ownership and placement. An operator's move got 200, and the object later followed its callers out of that region.

**Cause.** `ObjectMover` took any rise of the count of moves for its own request. A follower's request for the same region could come first, and void the operator's.

**Fix.** A request that lets the home follow does not count. The mover then asks again, to stay or to move.

**Cost.** One more log entry in that race.

**Test.** `MoveRacesTest`.
