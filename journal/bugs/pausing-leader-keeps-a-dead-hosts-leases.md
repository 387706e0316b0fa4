# A leader that kept pausing never ended a dead host's leases

**Found by** a tester, with `checks/defects/failover/pausing-leader-never-ends-a-dead-hosts-leases.js`.

**How it showed.** A host crashed while its shard's leader was paused for 0.6 s in every 1.4. Its objects stayed down for as long as the pauses went on, although the shard committed all the time.

**The cause.** After each pause the leader gave every tenancy a second of grace, since renewals might be waiting to be read. The next pause came before that had run out.

**The fix.** `Expiry` adds up how long the replica has stood still since it last heard each host. Once the rest of that silence is as long as the tenancy, a pause earns it no more grace.
Grace only ever adds to a tenancy's length, which is counted as before. So no lease ends before its holder has stopped relying on it, and the model is unchanged.

**The cost.** The failover still takes longer by the pauses within 1.5 s of running time, and by one grace.

**The test.** `ExpiryTest.leaderPausesAgainAndAgain_…`.
