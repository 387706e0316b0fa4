# A rehearsal takes the cores that a start needs

**Found by** a tester, who traced a rolling restart of the check from outside, with five nodes on two cores.

**How it showed.** A restarted store was ready after 123 s. In that time 18% of its region's CPU went to rehearsals, and 27% to serving and catching up.

**Cause.** `WarmUp` looked at the cores only once the node had had a real call. Until then it played all its rounds, however full they were. It also waited only 5 s for the node's own replicas.

**Fix.** No round begins on full cores, with one exception. The first rounds, which gain most, are part of the node's own start, so it still plays those in its first 20 s, unless its replicas are starting.

**Cost.** After 15 s of full cores the rehearsal ends, and real calls have to warm the node. The gain was not measured by itself.

**Tests.** `RehearsalTest.coresAreFull_andNoRealCallHasCome_theRehearsalStopsAfterItsFirstRounds` and `replicasStartForLongOnFullCores_noRoundIsPlayedUntilThereIsRoom`. Both fail with the old condition.
