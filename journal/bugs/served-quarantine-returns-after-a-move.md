# A served quarantine returns after a move

**Found by** the tester of ownership and placement. An object that took writes again was quarantined once more after a move, with no new strike.

**Cause.** A strike is dated by its shard's key clock, and those clocks differ after a stop. Moves and transfers copied the date as it was.

**Fix.** The target dates the strike afresh by the difference of the two clocks. That changes what a log entry does, so it begins with format 4.

**Cost.** Key clocks move in steps, so a strike's age may be off by a step. Strikes that were moved earlier keep their date.

**Test.** `ArrivalTest`, for a move and for a transfer.
