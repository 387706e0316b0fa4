# An import stops a shard

**Found by** the tester of overload. With 60,000 calls to new names in flight, a shard acknowledged next to nothing. `one-burst-keeps-a-shard-down` has the same cause.

**Cause.** Nothing bounded claims, so renewals waited behind them, and each host in turn gave its tenancy up.

**Fix.** `ClaimQueue` bounds a tenancy's claims, sends those of old names first, spreads out repeats, and refuses the excess. `NewNames` lets a lane create 4,096 names at a time, and refuses further ones before they have a home.

**Cost.** A large burst of new names gets 429.

**Tests.** `ManyClaimsTest` and `ClaimQueueTest`.
