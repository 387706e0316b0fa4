# A small object waited for other objects' migrations

- **Found by** the tester of SQL.
- **How it showed:** While 16 objects of a type ran long migrations on a host, one whose migration takes a millisecond answered nobody.
- **Cause:** A type's migrations share one lane, and each may keep its thread for an hour.
- **Fix:** A migration that finds the lane full is tried for a second in another. If that is not enough, it is stopped, and waits for the first lane.
- **Not chosen:** A lane for small databases. Size does not tell the time: the script's slow objects have one row each.
- **Cost:** A second of wasted work for each long migration that has to wait. A short one waits for those seconds of the ones before it.
- **Test:** `HostLoopTest.longUpkeepHasEveryThreadOfItsKind_shortUpkeepStillRuns_andFurtherLongUpkeepWaits`
