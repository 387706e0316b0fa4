# Forwards from before format 3 lead in a circle

**Found by** the author of transfers, by reading, and admitted in [their journal](../moving-shares.md). Calls that met such a forward would never reach the object.

**Cause.** Those records do not say which move made them, so a merge ranked them by a count that aborted moves raise too.

**Fix.** The records hold nothing by which to rank them rightly, since an aborted move raises the epoch as well. So `HomeAudit` follows each forward after a transfer, and points one that comes back to the shard that the directory leads to.

**Cost.** It needs format 4, and the circle lasts until the pass has reached it.

**Test.** `SecondCopiesTest`.
