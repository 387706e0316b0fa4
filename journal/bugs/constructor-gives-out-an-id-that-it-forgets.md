# A constructor gave out an id that it then forgot

- **Found by** the tester of calls, as a lead.
- **How it showed:** `cell("code", randomId())` gave callers a code that changed whenever the object was constructed again.
- **Cause:** A cell's initial value is not saved, and a constructor got an ordinary random UUID.
- **Fix:** A constructor may not call `randomId()`, as it may not ask for the caller.
- **Not chosen:** An id that follows from the object's name would come back after a deletion, and so revive a secret link.
- **Cost:** A class that does so fails until it sets the cell in a method.
- **Test:** `LikeAClusterTest.aCellsInitialValueIsARandomId_theObjectFailsInsteadOfGivingOutOneThatItForgets`
