# Events get wrong numbers while their object arrives

**Found by** three readers of the code, each on their own. It was not seen on a real cluster.

**Cause.** A move's first piece brings the lease with its last event, while the rows come later, mixed with newer commits. A replica in that state, such as a follower that lagged, handed out the rows that it had, and numbered them back from the last.

**Fix.** A replica declines while the object is arriving. A read that began on a forwarding record, or that a move has overtaken, gives no events.

**Cost.** The edge asks again.

**Test.** `MoveRacesTest`.
