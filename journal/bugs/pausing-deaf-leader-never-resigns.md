# A deaf leader that kept pausing never resigned

- **Found by** a tester, by reading. Only a unit test has shown it.
- **How it showed:** A leader that heard nobody, and had a tick over 0.75 s late in every 3 s, never found its quorum lost. Its followers still heard it, so they elected no other.
- **Cause:** `CheckQuorum.tick` began the count of silence afresh after every late tick.
- **Fix:** It does so once for each silence. Each further stall counts as one ordinary tick.
- **Cost:** A leader that reads no answer through twelve stalls in a row now resigns.
- **Test:** `CheckQuorumTest`.
